package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.machine.MachineStatistics;

/**
 * Replicated counters of one shard.
 *
 * @param recalls the open recalls, which are among the sagas in flight
 * @param inherited approving or crediting sagas that entered that work under an earlier epoch and are not yet held or terminal
 * @param oldestActiveMillis since when the oldest approving or crediting saga has been active, or 0
 * @param nextDeadlineMillis the earliest deadline of an approving or held saga, or {@link Long#MAX_VALUE}
 * @param openWindow on the control shard, the open settlement window, and otherwise 0
 * @param closingSinceMillis on the control shard, the cutoff of the oldest window that is closing, or 0
 * @param staleAliasAttestations the attempts of transfers that this shard has rejected for an outdated alias
 * @param overdueClaims the transfers whose transaction id was not granted in time, so that their request had to resolve its claim
 */
public record SagaStatistics(
        long accounts,
        long inFlight,
        long approving,
        long held,
        long recalls,
        long inherited,
        long completed,
        long compensated,
        long fencedDecisions,
        long oldestActiveMillis,
        long nextDeadlineMillis,
        long openWindow,
        long closingSinceMillis,
        long aliases,
        long staleAliasAttestations,
        long duplicateTransactions,
        long overdueClaims)
        implements MachineStatistics {

    public static SagaStatistics of(ShardStatus status) {
        return (SagaStatistics) status.statistics();
    }

    @Override
    public String describeInheritedWork() {
        return "resuming %d mid-step sagas, %d holds wait for a decision".formatted(inherited, held);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(accounts);
        writer.writeVarLong(inFlight);
        writer.writeVarLong(approving);
        writer.writeVarLong(held);
        writer.writeVarLong(recalls);
        writer.writeVarLong(inherited);
        writer.writeVarLong(completed);
        writer.writeVarLong(compensated);
        writer.writeVarLong(fencedDecisions);
        writer.writeVarLong(oldestActiveMillis);
        writer.writeVarLong(nextDeadlineMillis);
        writer.writeVarLong(openWindow);
        writer.writeVarLong(closingSinceMillis);
        writer.writeVarLong(aliases);
        writer.writeVarLong(staleAliasAttestations);
        writer.writeVarLong(duplicateTransactions);
        writer.writeVarLong(overdueClaims);
    }

    public static SagaStatistics readFrom(ByteReader reader) {
        return new SagaStatistics(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }
}
