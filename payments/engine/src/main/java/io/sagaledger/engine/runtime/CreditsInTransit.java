package io.sagaledger.engine.runtime;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.DetachedState;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.log.RuntimeState;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The irrevocable credits in the channels of a backup. In a consistent cut each has its payee, which release 0.5.0 did not guarantee. */
public final class CreditsInTransit {
    private record SentCredit(TransferId id, long channelSequence, byte[] payload) {}

    private final Sharding sharding;
    private final Map<Integer, List<SentCredit>> creditsByDestination = new HashMap<>();
    private final Map<Integer, long[]> appliedSequencesByShard = new HashMap<>();

    public CreditsInTransit(Sharding sharding) {
        this.sharding = sharding;
    }

    /** Reads only the channels from the checkpoint of the account shard {@code shard}. */
    public CreditsInTransit addShard(int shard, Supplier<ByteReader> chunks) {
        ChannelState channels =
                RuntimeState.restore(shard, FeatureLevelConfig.DEFAULT, chunks).getChannels();
        appliedSequencesByShard.put(shard, channels.copyAppliedSequences());
        for (int destination = 0; destination < sharding.shardCount(); destination++) {
            List<SentCredit> credits = creditsByDestination.computeIfAbsent(destination, _ -> new ArrayList<>());
            channels.forEachPayload(destination, (sequence, payload) -> {
                if (MessageCodec.readMessage(payload.duplicate()) instanceof Credit credit) {
                    int start = payload.getPosition();
                    credits.add(new SentCredit(
                            credit.getId(shard),
                            sequence,
                            Arrays.copyOfRange(payload.getArray(), start, start + payload.getRemaining())));
                }
            });
        }
        return this;
    }

    /** Returns the completed transfers whose payees are missing or closed on {@code shard}. Every account shard must have been added. */
    public List<TransferId> listTransfersWithoutPayee(int shard, Supplier<DetachedState> stateDecoder) {
        long[] appliedSequences = appliedSequencesByShard.getOrDefault(shard, new long[0]);
        List<SentCredit> unapplied = creditsByDestination.getOrDefault(shard, List.of()).stream()
                .filter(credit ->
                        credit.channelSequence() > appliedSequences[credit.id().shard()])
                .toList();
        if (unapplied.isEmpty()) {
            return List.of();
        }
        DetachedState state = stateDecoder.get();
        return unapplied.stream()
                .filter(credit ->
                        !state.acceptsCredit((Credit) MessageCodec.readMessage(new ByteReader(credit.payload()))))
                .map(SentCredit::id)
                .toList();
    }
}
