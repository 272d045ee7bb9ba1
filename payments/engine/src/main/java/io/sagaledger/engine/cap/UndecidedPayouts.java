package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The round in which each undecided payout of one pool arrived. Its replica submits it again at every tick. */
final class UndecidedPayouts {
    /** After this long without an attempt, the key stands for a new request. */
    private static final long IDLE_TIMEOUT_MILLIS = 2_000;

    private record Payout(long arrivalRound, long lastAttemptMillis) {}

    private final NavigableMap<String, Payout> payoutsByKey = new TreeMap<>();

    /** Returns the round of the first attempt with {@code key}. */
    long recordAttempt(String key, long round, long timeMillis) {
        payoutsByKey.values().removeIf(payout -> timeMillis - payout.lastAttemptMillis() > IDLE_TIMEOUT_MILLIS);
        return payoutsByKey
                .merge(key, new Payout(round, timeMillis), (first, _) -> new Payout(first.arrivalRound(), timeMillis))
                .arrivalRound();
    }

    void removePayout(String key) {
        payoutsByKey.remove(key);
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(payoutsByKey.entrySet(), (entry, target) -> {
            target.writeString(entry.getKey());
            target.writeVarLong(entry.getValue().arrivalRound());
            target.writeVarLong(entry.getValue().lastAttemptMillis());
        });
    }

    void restore(ByteReader reader) {
        reader.readList(source ->
                        Map.entry(source.readString(), new Payout(source.readVarLong(), source.readVarLong())))
                .forEach(entry -> payoutsByKey.put(entry.getKey(), entry.getValue()));
    }
}
