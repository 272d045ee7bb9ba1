package io.sagaledger.engine.handler;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.history.UpdateKeyRecord;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Looks up the idempotency keys of fenced writes. Their scope is the account, the alias or the settings, and separate from that of transfers. */
final class UpdateKeys {
    private static final int MAX_EARLIER_VERSION_COUNT = 256;

    private final MachineState state;

    UpdateKeys(MachineState state) {
        this.state = state;
    }

    long hashKey(FencedWrite fenced) {
        // No account is negative, so the complement separates these hashes from those of transfers.
        return state.context.hashKey(~getAccount(fenced), getKey(fenced));
    }

    KeyUsage checkKey(long keyHash, FencedWrite fenced, LongPredicate mightContain) {
        Function<HistoryReader, @Nullable UpdateKeyRecord> lookup = createLookup(fenced);
        return mightContain.test(keyHash)
                ? new KeyUsage.Unknown(reader -> lookup.apply(reader) != null)
                : KeyUsage.Known.UNUSED;
    }

    /** Returns a lookup that is safe on any thread. */
    Function<HistoryReader, @Nullable UpdateKeyRecord> createLookup(FencedWrite fenced) {
        long keyHash = hashKey(fenced);
        long cutoffMillis = state.getKeyCutoffMillis();
        return reader -> UpdateKeyRecord.findNewest(reader, keyHash, getAccount(fenced), getKey(fenced), cutoffMillis);
    }

    UpdateKeyRecord createRecord(Principal principal, FencedWrite fenced) {
        return new UpdateKeyRecord(
                getAccount(fenced),
                getKey(fenced),
                hashRequest(
                        principal,
                        state.context.getRules().hasUpdateConditions()
                                ? removeCondition(fenced.write())
                                : fenced.write()),
                state.context.getTimeMillis(),
                state.settings.getSettings().version());
    }

    /** A client reads the version again for a retry. Keys that were stored before level 6 include the first one. */
    static boolean isRetryOf(UpdateKeyRecord original, Principal principal, FencedWrite fenced) {
        return original.requestHash() == hashRequest(principal, removeCondition(fenced.write()))
                || (fenced.write() instanceof UpdateAccount update
                        && LongStream.iterate(update.expectedVersion(), version -> version >= 0, version -> version - 1)
                                .limit(MAX_EARLIER_VERSION_COUNT)
                                .mapToObj(version ->
                                        new UpdateAccount(update.account(), update.status(), update.limits(), version))
                                .anyMatch(earlier -> original.requestHash() == hashRequest(principal, earlier)));
    }

    private static Request.Fenceable removeCondition(Request.Fenceable write) {
        return write instanceof UpdateAccount update
                ? new UpdateAccount(update.account(), update.status(), update.limits())
                : write;
    }

    /** Includes the party, because the same body changes the controls of whoever sends it. */
    private static long hashRequest(Principal principal, Request.Fenceable write) {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(principal.participantId());
        write.withoutGeneratedFields().writeTo(writer);
        return Hashing.komihash5_0().hashBytesToLong(writer.getArray(), 0, writer.size());
    }

    static String getKey(FencedWrite fenced) {
        return IdempotencyKeys.parseSpelling(Objects.requireNonNull(fenced.key()));
    }

    private static long getAccount(FencedWrite fenced) {
        return switch (fenced.write()) {
            case Request.ForAccount write -> write.account();
            case Request.ForAlias write -> write.alias().highBits() >>> 1;
            // The control shard has no accounts, so this gives each participant its own scope.
            case PutAvailability write -> Hashing.komihash5_0().hashCharsToLong(write.name()) >>> 1;
            default -> 0;
        };
    }
}
