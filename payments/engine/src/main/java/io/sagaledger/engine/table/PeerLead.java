package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.CreditWindow;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;

/**
 * How far the log time of other shards has been ahead of this shard's, as it can be after a clock fault. A message's lead is recorded in the
 * entry that applies it, so the lead survives a recovery whenever the message's effects do.
 */
public final class PeerLead {
    /** The margin covers a smaller lead, together with the rounding of a request's time. */
    private static final long MIN_RECORDED_LEAD_MILLIS = CreditWindow.TIME_MARGIN_MILLIS / 2;

    private final MachineContext context;
    private long maxLeadMillis;
    private long lastRecordedMillis;

    public PeerLead(MachineContext context) {
        this.context = context;
    }

    public void recordMessage(Message message) {
        long peerMillis = switch (message) {
            case Credit credit -> credit.getSettlementMillis();
            case StepRequest request -> request.getSenderMillis();
            case StepReply reply -> reply.getTimeMillis();
            case GroupMessage.OpenBranch request -> request.deadlineMillis();
            case GroupMessage.OpenCommittedBranch(GroupMessage.OpenBranch request) -> request.deadlineMillis();
            default -> 0;
        };
        long leadMillis = peerMillis - context.getTimeMillis();
        if (leadMillis > MIN_RECORDED_LEAD_MILLIS && context.getRules().measuresPeerLead()) {
            maxLeadMillis = Math.max(maxLeadMillis, leadMillis);
            lastRecordedMillis = context.getTimeMillis();
        }
    }

    /** Returns, within the margin, the earliest time at which this shard can have applied a message that a peer sent from {@code peerMillis} on. */
    public long toEarliestOwnMillis(long peerMillis) {
        long earliestMillis = Math.max(0, peerMillis - maxLeadMillis);
        return lastRecordedMillis + CreditWindow.TIME_MARGIN_MILLIS >= earliestMillis ? earliestMillis : peerMillis;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(maxLeadMillis);
        writer.writeVarLong(lastRecordedMillis);
    }

    public void restore(ByteReader reader) {
        maxLeadMillis = reader.readVarLong();
        lastRecordedMillis = reader.readVarLong();
    }
}
