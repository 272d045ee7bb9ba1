package io.sagaledger.server.control;

import io.sagaledger.server.wire.ControlMessage;

/** Sends a message off the data path to another node. It does not block, and the message can be lost. */
@FunctionalInterface
public interface ControlSender {
    void sendMessage(int destinationNode, ControlMessage.Builder message);
}
