package io.sagaledger.engine.issuance;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.IssuanceClaim;
import io.sagaledger.engine.message.Message;
import io.sagaledger.ledger.Money;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The control shard's undistributed {@link IssuanceAllowance} in one currency. A claim that exceeds it starts a recall from
 * all shards, and is denied only if it also exceeds the result of a recall that began after it arrived.
 */
public final class IssuancePool {
    private final MachineContext context;
    /** Bounded, because each shard limits its pending claims. */
    private final List<Waiter> waiters = new ArrayList<>();

    private long availableAmount;
    /** The number of shards that have yet to answer the current recall, or 0 if there is none. */
    private int missingReturnCount;
    /** The number of leading waiters that arrived before the current recall began. */
    private int coveredWaiterCount;
    /** What shards have kept for granted claims during the current recall. It returns if a claim is abandoned. */
    private long reservedAmount;

    public IssuancePool(MachineContext context) {
        this.context = context;
        Sharding sharding = context.getSharding();
        availableAmount = Money.MAX_AMOUNT - sharding.shardCount() * IssuanceAllowance.getInitialAllowance(sharding);
    }

    public static IssuancePool readFrom(MachineContext context, ByteReader reader) {
        IssuancePool pool = new IssuancePool(context);
        pool.waiters.addAll(reader.readList(Waiter::readFrom));
        pool.availableAmount = reader.readVarLong();
        pool.missingReturnCount = reader.readVarInt();
        pool.coveredWaiterCount = reader.readVarInt();
        pool.reservedAmount = reader.readVarLong();
        return pool;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(waiters, Waiter::writeTo);
        writer.writeVarLong(availableAmount);
        writer.writeVarLong(missingReturnCount);
        writer.writeVarLong(coveredWaiterCount);
        writer.writeVarLong(reservedAmount);
    }

    public void applyRequest(int sourceShard, IssuanceClaim claim, boolean withSurplus) {
        waiters.add(new Waiter(sourceShard, claim, withSurplus));
        if (missingReturnCount == 0) {
            serveWaiters();
        }
    }

    public void applyReturn(Message.AllowanceReturn returned) {
        availableAmount += returned.amount();
        reservedAmount += returned.reservedAmount();
        if (missingReturnCount > 0 && --missingReturnCount == 0) {
            denyUnsatisfiableClaims();
            serveWaiters();
        }
    }

    /** Drops the claims of a shard whose channels were reset, and restarts a recall that it may never answer. */
    public void forgetShard(int shard) {
        waiters.removeIf(waiter -> waiter.shard() == shard);
        missingReturnCount = 0;
        serveWaiters();
    }

    private void denyUnsatisfiableClaims() {
        for (Iterator<Waiter> iterator = waiters.subList(0, coveredWaiterCount).iterator(); iterator.hasNext(); ) {
            Waiter waiter = iterator.next();
            if (waiter.claim().amount() > availableAmount + reservedAmount) {
                iterator.remove();
                context.sendMessage(waiter.shard(), new Message.AllowanceGrant(waiter.claim(), 0));
            }
        }
    }

    private void serveWaiters() {
        for (Waiter waiter : removeSatisfiableWaiters()) {
            // The surplus lets the shard's following writes proceed without a round trip.
            long surplus = waiter.withSurplus()
                    ? availableAmount / 2 / context.getSharding().shardCount()
                    : 0;
            availableAmount -= surplus;
            context.sendMessage(
                    waiter.shard(),
                    new Message.AllowanceGrant(waiter.claim(), waiter.claim().amount() + surplus));
        }
        if (!waiters.isEmpty()) {
            missingReturnCount = context.getSharding().shardCount();
            coveredWaiterCount = waiters.size();
            reservedAmount = 0;
            context.broadcastMessage(
                    new Message.AllowanceRecall(waiters.getFirst().claim().currency()));
        }
    }

    private List<Waiter> removeSatisfiableWaiters() {
        List<Waiter> satisfiable = new ArrayList<>();
        for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
            Waiter waiter = iterator.next();
            if (waiter.claim().amount() <= availableAmount) {
                iterator.remove();
                availableAmount -= waiter.claim().amount();
                satisfiable.add(waiter);
            }
        }
        return satisfiable;
    }

    private record Waiter(int shard, IssuanceClaim claim, boolean withSurplus) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(shard);
            claim.writeTo(writer);
            writer.writeBoolean(withSurplus);
        }

        static Waiter readFrom(ByteReader reader) {
            return new Waiter(reader.readVarInt(), IssuanceClaim.readFrom(reader), reader.readBoolean());
        }
    }
}
