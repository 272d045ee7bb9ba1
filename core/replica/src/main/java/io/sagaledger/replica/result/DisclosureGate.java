package io.sagaledger.replica.result;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.sagaledger.replica.channel.ChannelProgress;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.DisclosureRules;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.IrrevocableMessage;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds each output of a state machine until the {@link IrrevocableMessage}s that it implies are committed by their destinations. Every
 * response and endpoint call of a replica passes through here.
 */
public final class DisclosureGate {
    /** Exceeds two takeovers of a destination in a row. */
    private static final long READ_TIMEOUT_NANOS = 5_000_000_000L;

    private static final Reply READ_TIMED_OUT = Reply.createRefusal(
            Refusal.Kind.NO_QUORUM, "The result depends on a payment to another shard, which cannot commit it.");

    /** An output that is no row, or that needs several destinations. */
    private abstract class HeldOutput {
        private final int[] destinations = new int[messages.getSelectedCount()];
        private final long[] sequences = new long[destinations.length];
        private int committedCount;

        /** Takes the selection of {@code messages}. Its first message is mostly the newest, so it is awaited first. */
        HeldOutput() {
            for (int index = destinations.length - 1; index >= 0; index--) {
                destinations[index] = messages.peekSelectedDestination();
                sequences[index] = messages.removeSelectedSequence();
            }
        }

        /** Adds the condition of {@code id} for the next uncommitted message, or returns false if there is none. */
        boolean tryAwaitNextMessage(int id) {
            for (; committedCount < destinations.length; committedCount++) {
                if (!progress.isCommitted(destinations[committedCount], sequences[committedCount])) {
                    outputConditions.addCondition(id, destinations[committedCount], sequences[committedCount]);
                    return true;
                }
            }
            return false;
        }

        abstract void sendOutput();
    }

    private final class HeldReply extends HeldOutput {
        final Runnable sender;
        final boolean isWrite;
        final Consumer<Reply> onFailure;
        final long deadlineNanos;

        HeldReply(Runnable sender, boolean isWrite, Consumer<Reply> onFailure) {
            this.sender = sender;
            this.isWrite = isWrite;
            this.onFailure = onFailure;
            deadlineNanos = computeDeadlineNanos(isWrite);
        }

        @Override
        void sendOutput() {
            sender.run();
        }
    }

    private final class HeldCall extends HeldOutput {
        final EndpointCall call;
        final Consumer<EndpointCall> sender;

        HeldCall(EndpointCall call, Consumer<EndpointCall> sender) {
            this.call = call;
            this.sender = sender;
        }

        @Override
        void sendOutput() {
            sender.accept(call);
        }
    }

    private final HostContext context;
    private final DisclosureRules rules;
    private final ChannelProgress progress;
    private final BooleanSupplier isServing;
    private final ReplyDispatcher replies;
    private final IrrevocableMessageIndex messages;
    private final HeldRows heldRows;
    private final IntObjectHashMap<HeldOutput> heldOutputs = new IntObjectHashMap<>();

    /** Its waiters are the ids of {@code heldOutputs}. */
    private final CommitConditions outputConditions;

    private final IntConsumer outputChecker = this::checkOutput;
    private int lastOutputId;

    private long entryTimeMillis;
    private long entryHistoryOffset;

    public DisclosureGate(
            HostContext context, ChannelProgress progress, BooleanSupplier isServing, ReplyDispatcher replies) {
        this.context = context;
        this.progress = progress;
        this.isServing = isServing;
        this.replies = replies;
        rules = context.getProtocol().getDisclosureRules();
        messages = new IrrevocableMessageIndex(context.getTopology().sharding().getGroupCount(), progress);
        long[] scanSequences = new long[context.getTopology().sharding().getGroupCount()];
        heldRows = new HeldRows(new CommitConditions(progress, scanSequences), replies);
        outputConditions = new CommitConditions(progress, scanSequences);
    }

    /** Indexes the outboxes of a restored state. Their messages count as older than its whole history. */
    public void restoreMessages(ChannelState channels) {
        messages.clear();
        var _ = removeOutputs(HeldCall.class::isInstance);
        for (int shard = 0; shard < context.getTopology().sharding().getGroupCount(); shard++) {
            int destination = shard;
            channels.forEachPayload(destination, (sequence, payload) -> {
                if (context.getProtocol().getMessageFormat().readBody(payload.readByte(), payload)
                        instanceof IrrevocableMessage message) {
                    messages.addMessage(destination, sequence, message, 0, 0);
                }
            });
        }
    }

    /** Precedes a log entry, whose history records start at {@code historyOffset}. */
    public void beginEntry(long timeMillis, long historyOffset) {
        entryTimeMillis = Math.max(entryTimeMillis, timeMillis);
        entryHistoryOffset = historyOffset;
    }

    /** Precedes every output that implies {@code message}. */
    public void addMessage(int destination, long sequence, IrrevocableMessage message) {
        messages.addMessage(destination, sequence, message, entryTimeMillis, entryHistoryOffset);
    }

    /** Returns an offset before which the history implies no uncommitted message. It is 0, a record boundary or {@link Long#MAX_VALUE}. */
    public long getDisclosedOffset() {
        return messages.findFirstOffset();
    }

    /** Replies to an address of the {@link ReplyDispatcher}, now or later. */
    void sendRow(ResponseRow row, boolean isWrite, int sink, long callId) {
        if (!messages.isEmpty()) {
            rules.addImpliedMessages(row, messages);
        }
        if (messages.getSelectedCount() == 0) {
            replies.sendRow(sink, callId, row);
        } else if (messages.getSelectedCount() == 1 && isServing.getAsBoolean()) {
            int destination = messages.peekSelectedDestination();
            long sequence = messages.removeSelectedSequence();
            heldRows.addRow(destination, sequence, row, isWrite, sink, callId, computeDeadlineNanos(isWrite));
        } else {
            var copy = new ResponseRow();
            copy.copyFrom(row);
            holdReply(() -> replies.sendRow(sink, callId, copy), isWrite, replies.createCallback(sink, callId));
        }
    }

    /** Returns a callback that passes its reply to {@code callback}, now or later. See {@link DisclosureRules} for {@code read}. */
    Consumer<Reply> guardCallback(@Nullable MachineRequest read, boolean isWrite, Consumer<Reply> callback) {
        return reply -> {
            if (!messages.isEmpty() && reply instanceof Reply.Executed(MachineResponse response)) {
                rules.addImpliedMessages(read, response, messages);
            }
            if (messages.getSelectedCount() == 0) {
                callback.accept(reply);
            } else {
                holdReply(() -> callback.accept(reply), isWrite, callback);
            }
        };
    }

    private void holdReply(Runnable sender, boolean isWrite, Consumer<Reply> onFailure) {
        var held = new HeldReply(sender, isWrite, onFailure);
        if (isServing.getAsBoolean()) {
            holdOutput(held);
        } else {
            // A replica that is cut off may never learn of the commit, so the router must try another.
            onFailure.accept(new Reply.Failed(isWrite));
        }
    }

    /** Returns false if {@code call} may be made now, and otherwise passes it to {@code sender} later. It has no timeout. */
    public boolean tryHoldCall(EndpointCall call, Consumer<EndpointCall> sender) {
        if (!messages.isEmpty()) {
            rules.addImpliedMessages(call, messages);
        }
        boolean isHeld = messages.getSelectedCount() > 0;
        if (isHeld) {
            holdOutput(new HeldCall(call, sender));
        }
        return isHeld;
    }

    private void holdOutput(HeldOutput output) {
        do {
            lastOutputId = (lastOutputId + 1) & Integer.MAX_VALUE;
        } while (heldOutputs.containsKey(lastOutputId));
        heldOutputs.put(lastOutputId, output);
        outputConditions.addCondition(lastOutputId, output.destinations[0], output.sequences[0]);
    }

    private void checkOutput(int id) {
        if (!heldOutputs.get(id).tryAwaitNextMessage(id)) {
            heldOutputs.remove(id).sendOutput();
        }
    }

    private List<HeldOutput> removeOutputs(Predicate<HeldOutput> filter) {
        return Arrays.stream(outputConditions.removeWaiters(id -> filter.test(heldOutputs.get(id))))
                .mapToObj(heldOutputs::remove)
                .toList();
    }

    private long computeDeadlineNanos(boolean isWrite) {
        return context.getNowNanos() + (isWrite ? OutcomeWaiters.WAIT_TIMEOUT_NANOS : READ_TIMEOUT_NANOS);
    }

    /** Sends the outputs whose messages have been committed. Must not be called during an entry. */
    public void sendCommittedOutputs() {
        heldRows.sendCommittedRows();
        outputConditions.removeCommitted(outputChecker);
    }

    public void onTick() {
        messages.trimRecords();
        sendCommittedOutputs();
    }

    public void expireReplies() {
        failReplies(context.getNowNanos(), isWrite -> isWrite ? OutcomeWaiters.WRITE_TIMED_OUT : READ_TIMED_OUT);
    }

    public void interruptReplies() {
        failReplies(Long.MAX_VALUE, Reply.Failed::new);
    }

    private void failReplies(long maxDeadlineNanos, Function<Boolean, Reply> replyFactory) {
        heldRows.failRows(maxDeadlineNanos, replyFactory);
        for (HeldOutput output :
                removeOutputs(other -> other instanceof HeldReply held && held.deadlineNanos <= maxDeadlineNanos)) {
            var held = (HeldReply) output;
            held.onFailure.accept(replyFactory.apply(held.isWrite));
        }
    }
}
