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
import java.util.function.LongSupplier;

/**
 * The control shard's undistributed {@link IssuanceAllowance} in one currency. A claim that exceeds it starts a recall from
 * all shards, and is denied only if it also exceeds the result of a recall that began after it arrived.
 *
 * <p>A recovery can lose a grant or a return at one end. The pool then grants nothing until a recount has computed it from what the shards have used.
 */
public final class IssuancePool {
    private final MachineContext context;
    private final String currency;

    /** Returns the start of the control shard's newest generation, or 0. */
    private final LongSupplier generationMillis;
    /** Bounded, because each shard limits its pending claims. */
    private final List<Waiter> waiters = new ArrayList<>();

    private long availableAmount;
    /** The number of shards that have yet to answer the current recall, or 0 if there is none. */
    private int missingReturnCount;
    /** The number of leading waiters that arrived before the current recall began. */
    private int coveredWaiterCount;
    /** What shards have kept for granted claims during the current recall. It returns if a claim is abandoned. */
    private long reservedAmount;

    private long recountRound;
    private long recountStartMillis;

    /** The number of shards that have yet to answer the current recount, or 0 if there is none. */
    private int missingRecountReplyCount;

    /** The sum of the replies to the current recount. */
    private long usedAmount;

    public IssuancePool(MachineContext context, String currency, LongSupplier generationMillis) {
        this.context = context;
        this.currency = currency;
        this.generationMillis = generationMillis;
        Sharding sharding = context.getSharding();
        availableAmount = Money.MAX_AMOUNT - sharding.shardCount() * IssuanceAllowance.getInitialAllowance(sharding);
    }

    public void restore(ByteReader reader) {
        waiters.addAll(reader.readList(Waiter::readFrom));
        availableAmount = reader.readVarLong();
        missingReturnCount = reader.readVarInt();
        coveredWaiterCount = reader.readVarInt();
        reservedAmount = reader.readVarLong();
    }

    public void restoreRecount(ByteReader reader) {
        recountRound = reader.readVarLong();
        recountStartMillis = reader.readVarLong();
        missingRecountReplyCount = reader.readVarInt();
        usedAmount = reader.readSignedVarLong();
    }

    /** Writes what level 4 adds to {@link #writeTo}. */
    public void writeRecount(ByteWriter writer) {
        writer.writeVarLong(recountRound);
        writer.writeVarLong(recountStartMillis);
        writer.writeVarLong(missingRecountReplyCount);
        writer.writeSignedVarLong(usedAmount);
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
        if (missingReturnCount == 0 && missingRecountReplyCount == 0) {
            serveWaiters();
        }
    }

    public void applyReturn(Message.AllowanceReturn returned) {
        availableAmount += returned.amount();
        reservedAmount += returned.reservedAmount();
        if (missingReturnCount > 0 && --missingReturnCount == 0) {
            if (!needsRecount()) {
                denyUnsatisfiableClaims();
            }
            serveWaiters();
        }
    }

    /** Drops the claims of a shard whose channels were reset, and restarts a recall that it may never answer. */
    public void forgetShard(int shard) {
        waiters.removeIf(waiter -> waiter.shard() == shard);
        missingReturnCount = 0;
        if (context.getRules().recountsIssuance()) {
            startRecount();
        } else {
            serveWaiters();
        }
    }

    /** Replaces any recall or recount. Each shard's earlier returns precede its reply, and nothing is granted before the last reply. */
    public void startRecount() {
        // The sender of a request can activate level 4 before this shard.
        if (context.getRules().recountsIssuance()) {
            missingReturnCount = 0;
            missingRecountReplyCount = context.getSharding().shardCount();
            usedAmount = 0;
            recountStartMillis = context.getTimeMillis();
            context.broadcastMessage(new Message.Recount(currency, ++recountRound));
        }
    }

    public void applyRecountReply(Message.RecountReply reply) {
        if (reply.round() != recountRound || missingRecountReplyCount == 0) {
            return;
        }
        usedAmount += reply.usedAmount();
        if (--missingRecountReplyCount == 0) {
            availableAmount = Math.max(0, Money.MAX_AMOUNT - usedAmount);
            serveWaiters();
        }
    }

    private boolean needsRecount() {
        return context.getRules().recountsIssuance() && recountStartMillis < generationMillis.getAsLong();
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
        if (needsRecount()) {
            startRecount();
            return;
        }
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
            context.broadcastMessage(new Message.AllowanceRecall(currency));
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
