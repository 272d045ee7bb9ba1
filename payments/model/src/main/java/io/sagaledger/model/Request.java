package io.sagaledger.model;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A parsed and validated operation. Its {@link OperationSpec} tells every layer how to handle it. */
public interface Request extends MachineRequest {
    OperationSpec<?> getSpec();

    /** Writes what the spec's decoder reads. */
    void writeFields(ByteWriter writer);

    @Override
    default int getMinFeatureLevel() {
        return getSpec().minFeatureLevel();
    }

    /** Daily usage is that of the log's UTC day. */
    @Override
    default long getMinLogTimeMillis(long nowMillis) {
        return nowMillis - Math.floorMod(nowMillis, TimeUnit.DAYS.toMillis(1));
    }

    @Override
    default WorkClass getWorkClass() {
        return getSpec().workClass();
    }

    @Override
    default Idempotency getIdempotency() {
        return getSpec().idempotency();
    }

    @Override
    default int getShard(Sharding sharding) {
        return getSpec().shardKey().getShard(this, sharding);
    }

    /** Returns the code of the request's encoding, which is that of its spec unless the operation has several. */
    default int getTypeCode() {
        return getSpec().code();
    }

    @Override
    default void writeTo(ByteWriter writer) {
        int bodyStart = writer.beginRecord(getTypeCode());
        writeFields(writer);
        writer.endRecord(bodyStart);
    }

    /** Returns the number of legs that the request starts, each of which counts against the participant's share of the cluster. */
    default int getLegCount() {
        return 0;
    }

    /** Returns whether the request reads one page of a bulk scan, so that it takes turns with the participant's other replays. */
    default boolean replaysHistory() {
        return false;
    }

    /** Returns whether the time until the request is answered with an ended transfer belongs in the latency metrics. */
    default boolean reportsDuration() {
        return false;
    }

    /** Executes on the shard of an account. */
    interface ForAccount extends Request {
        long account();

        /** Returns the name that {@link #account} has in the public request. */
        default Field getAccountField() {
            return Field.ID;
        }
    }

    /** Executes on the shard of a transfer. */
    interface ForTransfer extends Request {
        TransferId id();
    }

    /** Executes on the shard that has the pools of the participant {@code name()}. */
    interface ForParticipant extends Request {
        String name();
    }

    /** Executes on the shard of an alias. */
    interface ForAlias extends Request {
        AliasHash alias();
    }

    /** Executes on the shard that has the claims of {@code transactionId()}. */
    interface ForTransaction extends Request {
        PackedKey transactionId();
    }

    /** Executes on an explicit shard. */
    interface ForShard extends Request {
        int shard();
    }

    /** Names a key in the scope of {@code account()}. */
    interface ForKey extends ForAccount {
        /** Returns the key in the syntax of the header; see {@link IdempotencyKeys}. */
        String key();

        default PackedKey packedKey() {
            return PackedKey.of(key());
        }
    }

    /** A write that creates a transfer once per key. */
    interface KeyedWrite extends ForKey {
        /** Returns whether this request is a retry of the one that created {@code original}, which has the same key. */
        boolean isRetryOf(Response.Transfer original);

        /** Returns the {@link TransferState#getBit bits} of the states that end the caller's wait. They include the terminal ones. */
        default int getAnsweredStateMask() {
            return TransferState.TERMINAL_MASK;
        }
    }

    /** Starts a saga from {@code account()} to {@code payee()}. */
    interface Payment extends KeyedWrite {
        long payee();
    }

    /** Executes on the control shard and then on every other, and is answered when all of them enforce it. */
    interface SettingsWrite extends Request {
        /** Returns why the control shard refuses this write, or null. {@code issuedTokens} maps token ids to participant ids. */
        default Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
            return null;
        }

        /** Returns {@code settings} with this change. Its version is already that of the change. */
        Settings applyTo(Settings settings);

        /** Returns the part of the changed {@code settings} that answers this write. */
        Settings selectExcerpt(Settings settings);
    }

    /** A write that could undo a later one if it were applied late. A gateway submits it inside a {@code FencedWrite}. */
    interface Fenceable extends Request {
        /** Returns a write that is equal for all attempts of one client request. */
        default Request withoutGeneratedFields() {
            return this;
        }
    }

    /** Executes on several shards at one consistent cut. */
    interface CutQuery extends Request, CutRequest {
        @Override
        default Set<Integer> getShards(Sharding sharding) {
            return IntStream.range(0, sharding.shardCount()).boxed().collect(Collectors.toCollection(TreeSet::new));
        }
    }

    /** A report on participants. Its last part is that of the control shard, which has their names. */
    interface ParticipantReport extends CutQuery {
        /** A payment enters the positions when it is settled. */
        @Override
        default boolean dependsOnMessages() {
            return false;
        }

        @Override
        default Set<Integer> getShards(Sharding sharding) {
            return IntStream.range(0, sharding.getGroupCount()).boxed().collect(Collectors.toCollection(TreeSet::new));
        }
    }
}
