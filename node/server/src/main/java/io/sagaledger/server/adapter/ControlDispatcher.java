package io.sagaledger.server.adapter;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.access.OperatorTokenExchange;
import io.sagaledger.server.console.DeliveryCollector;
import io.sagaledger.server.console.LatencyCollector;
import io.sagaledger.server.usage.RequestWindow;
import io.sagaledger.server.wire.ControlMessage;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each {@link ControlMessage} to its component. No payment depends on one, so none stops the node.
 *
 * @param logTimeObserver receives the log time of a peer that leads its wall time
 */
public record ControlDispatcher(
        OperatorTokenExchange operatorTokens,
        LongConsumer logTimeObserver,
        RequestWindow requestWindow,
        LatencyCollector latencies,
        DeliveryCollector deliveries) {
    private static final Logger LOG = LoggerFactory.getLogger(ControlDispatcher.class);

    void onFrame(int sourceNode, byte[] frame) {
        dispatchFrame(sourceNode, frame, _ -> true);
    }

    /** The repetition of an interrupted forced recovery needs a majority to verify its token, although only some nodes have the new recovery id. */
    void onFrameOfOtherRecovery(int sourceNode, byte[] frame) {
        dispatchFrame(sourceNode, frame, message -> message.hasTokenQuery() || message.hasTokenReply());
    }

    private void dispatchFrame(int sourceNode, byte[] frame, Predicate<ControlMessage> filter) {
        try {
            ControlMessage message = ControlMessage.parseFrom(frame);
            if (filter.test(message)) {
                onMessage(sourceNode, message);
            }
        } catch (InvalidProtocolBufferException exception) {
            LOG.warn("Ignoring a control frame from node={}: {}", NodeIds.format(sourceNode), exception.toString());
        }
    }

    private void onMessage(int sourceNode, ControlMessage message) {
        switch (message.getTypeCase()) {
            case TOKEN_QUERY -> operatorTokens.onQuery(sourceNode, message.getTokenQuery());
            case TOKEN_REPLY -> operatorTokens.onReply(sourceNode, message.getTokenReply());
            case LOG_LEAD_REPORT ->
                logTimeObserver.accept(message.getLogLeadReport().getLogTimeMillis());
            case REQUEST_REPORT -> requestWindow.queueReport(message.getRequestReport());
            case DELIVERY_QUERY -> deliveries.onQuery(sourceNode);
            case DELIVERY_REPLY -> deliveries.onReply(sourceNode, message.getDeliveryReply());
            case LATENCY_QUERY -> latencies.onQuery(sourceNode);
            case LATENCY_REPLY -> latencies.onReply(sourceNode, message.getLatencyReply());
            case TYPE_NOT_SET ->
                LOG.debug("Ignoring a message type of a later release from node={}", NodeIds.format(sourceNode));
        }
    }
}
