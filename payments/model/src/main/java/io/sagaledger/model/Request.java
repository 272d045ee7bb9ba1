package io.sagaledger.model;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operation that a gateway has parsed and validated. */
public sealed interface Request extends MachineRequest {
    @Override
    default WorkClass getWorkClass() {
        return switch (this) {
            case SettingsWrite _ -> WorkClass.CONTROL_WRITE;
            case Write write -> write instanceof ForTransfer ? WorkClass.DECISION : WorkClass.NEW_WRITE;
            case Read _ -> WorkClass.READ;
            case GetAccounts _ -> WorkClass.CUT;
            case GetAudit _ -> WorkClass.CONTROL_CUT;
            case GetStatus _ -> WorkClass.CONTROL_READ;
        };
    }

    @Override
    default Idempotency getIdempotency() {
        return switch (this) {
            case KeyedWrite _ -> Idempotency.KEYED;
            case UpdateAccount _, SettingsWrite _ -> Idempotency.NONE;
            default -> Idempotency.NATURAL;
        };
    }

    @Override
    default int getShard(Sharding sharding) {
        return switch (this) {
            case ForAccount forAccount -> sharding.getShard(forAccount.account());
            case ForTransfer forTransfer -> forTransfer.id().shard();
            case ForShard forShard -> forShard.shard();
            default -> sharding.getControlShard();
        };
    }

    @Override
    default void writeTo(ByteWriter writer) {
        RequestCodec.writeRequest(this, writer);
    }

    /** A request that goes through the log. */
    sealed interface Write extends Request {}

    /** A request that changes no account or transfer. */
    sealed interface Read extends Request {
        /** Returns whether the read must reflect every previously acknowledged write. */
        @Override
        boolean confirmed();
    }

    /** Executes on the shard of an account. */
    sealed interface ForAccount extends Request {
        long account();
    }

    /** Executes on the shard of a transfer. */
    sealed interface ForTransfer extends Request {
        TransferId id();
    }

    /** Executes on an explicit shard. */
    sealed interface ForShard extends Request {
        int shard();
    }

    /** A write with an idempotency key, which is scoped to {@code account()}. */
    sealed interface KeyedWrite extends Write, ForAccount {
        String key();
    }

    /** Executes on the control shard, and is answered when every shard enforces it. */
    sealed interface SettingsWrite extends Write {}

    /** Creates an account; {@code participant} is null for the caller's own. */
    record CreateAccount(
            long account, String currency, @Nullable String participant, long openingBalance, Limits limits)
            implements Write, ForAccount {}

    record UpdateAccount(
            long account,
            @Nullable AccountStatus status,
            @Nullable Limits limits) implements Write, ForAccount {}

    record Deposit(long account, String key, long amount) implements KeyedWrite {}

    record Withdraw(long account, String key, long amount) implements KeyedWrite {}

    /**
     * Starts a saga that debits {@code account}.
     *
     * @param hold whether the saga stops before the credit until it is decided
     * @param waitForOutcome false to answer after the first commit; not compared on a retry
     */
    record CreateTransfer(
            long account,
            String key,
            long payee,
            long amount,
            long timeoutMillis,
            @Nullable String reference,
            boolean hold,
            boolean waitForOutcome)
            implements KeyedWrite {}

    /** Starts a saga from the original payee {@code account}. The gateway copies the fields of the completed original. */
    record CreateRefund(
            long account,
            String key,
            long payee,
            long amount,
            TransferId original,
            long originalCapturedAmount,
            long originalFinishedAtMillis)
            implements KeyedWrite {}

    /** Accepts a hold; {@code amount} 0 captures all of it. The gateway has checked that the caller holds the payee. */
    record AcceptHold(TransferId id, long amount) implements Write, ForTransfer {}

    /** Rejects a hold. The gateway has checked that the caller holds the payee. */
    record RejectHold(TransferId id) implements Write, ForTransfer {}

    record SubmitVerdict(TransferId id, boolean approved, long epoch) implements Write, ForTransfer {}

    /** Records that an endpoint received a cancel notice, unless {@code epoch} is stale. Only an owner logs it. */
    record RecordCancelDelivered(TransferId id, long epoch) implements Write, ForTransfer {}

    /** Creates or updates a participant. An existing participant keeps its signing secret. */
    record PutParticipant(String name, @Nullable String approvalUrl, String signingSecret) implements SettingsWrite {
        /** Omits the signing secret, and the URL, which can contain a credential. */
        @Override
        public String toString() {
            return "PutParticipant[name=%s]".formatted(name);
        }
    }

    record CreateToken(String participant, String tokenHash) implements SettingsWrite {}

    record RevokeToken(String participant, int tokenId) implements SettingsWrite {}

    record PutFee(String currency, Settings.FeeSchedule schedule) implements SettingsWrite {}

    /** Sets a property if its value is {@code expectedValue}, and answers {@code CONFLICT} otherwise. */
    record PutProperty(String name, @Nullable String expectedValue, String value) implements SettingsWrite {}

    record GetAccount(long account, boolean confirmed) implements Read, ForAccount {}

    /** Lists entries, newest first, from {@code cursor}, or from the newest if it is 0. The cursor is untrusted. */
    record ListEntries(long account, int limit, long cursor, boolean confirmed) implements Read, ForAccount {}

    /** Reads a transfer for any valid principal; the gateway decides whether the caller may see it. */
    record GetTransfer(TransferId id, boolean confirmed) implements Read, ForTransfer {}

    record FindTransfer(long account, String key, boolean confirmed) implements Read, ForAccount {}

    /** Lists terminal transfers in log order from the untrusted history {@code offset}; 0 is the oldest retained. */
    record ListEvents(int shard, long offset, int limit, boolean confirmed) implements Read, ForShard {
        public static final long END_OF_HISTORY = -1;

        /** Returns a confirmed read whose page is empty, with the end of the history as its next offset. */
        public static ListEvents createEndQuery(int shard) {
            return new ListEvents(shard, END_OF_HISTORY, 1, true);
        }
    }

    /** Reads the account of {@code shard} from which a refund of {@code original} was requested. For the operator only. */
    record FindRefundPayer(int shard, TransferId original, boolean confirmed) implements Read, ForShard {}

    /** Reads the control shard's settings. */
    record GetSettings(boolean confirmed) implements Read {}

    /** Reads accounts of any shards at one consistent cut. */
    record GetAccounts(long[] accounts) implements Request, CutRequest {
        @Override
        public Set<Integer> getShards(Sharding sharding) {
            return Arrays.stream(accounts).mapToObj(sharding::getShard).collect(Collectors.toSet());
        }
    }

    /** Sums all shards at one consistent cut. */
    record GetAudit(boolean deep) implements Request, CutRequest {
        @Override
        public Set<Integer> getShards(Sharding sharding) {
            return IntStream.range(0, sharding.shardCount()).boxed().collect(Collectors.toSet());
        }

        @Override
        public boolean capturesSnapshot() {
            return deep;
        }
    }

    /** Collects the status of this site's replicas. Needs no quorum. */
    record GetStatus() implements Request {}
}
