package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Exchange}, until its response ends. */
public interface ExchangeListener {
    /** Receives a part of the request body. {@code content} is valid only during the call. */
    default void onContent(ByteBuf content) {}

    default void onRequestEnd() {}

    /** Reports that {@link Exchange#getUnsentBytes} has decreased. */
    default void onContentSent() {}

    /** Reports, once, that the response has ended or that the client has disconnected. */
    default void onClose() {}
}
