package io.sagaledger.server.approval;

import io.sagaledger.gateway.MessageStreams;
import io.sagaledger.relay.Relay;
import io.sagaledger.relay.StreamListener;
import io.sagaledger.server.thread.Actor;

/** Passes the gateway's streams and acknowledgements to the relay's thread. */
record RelayStreams(Actor<Relay> actor) implements MessageStreams {
    private static final int ACKNOWLEDGEMENT_BYTES = 96;

    /** Clients send acknowledgements without flow control. One that is dropped causes a repetition at most. */
    private static final int MAX_QUEUED_BYTES = 16 << 20;

    @Override
    public Stream openStream(int participantId, Listener listener) {
        var stream = new QueuedStream(actor, listener);
        actor.postTask(relay -> stream.id = relay.openStream(participantId, stream));
        return stream;
    }

    @Override
    public void acknowledgeLines(int participantId, long streamId, long sequence) {
        actor.offerTask(
                relay -> relay.acknowledgeLines(participantId, streamId, sequence),
                ACKNOWLEDGEMENT_BYTES,
                MAX_QUEUED_BYTES);
        actor.wakeThread();
    }

    private static final class QueuedStream implements Stream, StreamListener {
        private final Actor<Relay> actor;
        private final Listener listener;

        /** Used on the relay's thread. */
        private long id;

        QueuedStream(Actor<Relay> actor, Listener listener) {
            this.actor = actor;
            this.listener = listener;
        }

        @Override
        public void setWritable(boolean isWritable) {
            actor.postTask(relay -> relay.setStreamWritable(id, isWritable));
        }

        @Override
        public void close() {
            actor.postTask(relay -> relay.closeStream(id));
        }

        @Override
        public void onOpened(long streamId) {
            listener.onOpened(streamId);
        }

        @Override
        public void onLines(byte[] lines) {
            listener.onLines(lines);
        }

        @Override
        public void onClosed(StreamListener.CloseReason reason) {
            listener.onClosed(
                    switch (reason) {
                        case TOO_MANY_STREAMS -> MessageStreams.CloseReason.TOO_MANY_STREAMS;
                        case NOT_PULLING -> MessageStreams.CloseReason.NOT_PULLING;
                        case NODE_UNAVAILABLE -> MessageStreams.CloseReason.NODE_UNAVAILABLE;
                        case NOT_ACKNOWLEDGED -> MessageStreams.CloseReason.NOT_ACKNOWLEDGED;
                        case INVALID_ACKNOWLEDGEMENT -> MessageStreams.CloseReason.INVALID_ACKNOWLEDGEMENT;
                    });
        }
    }
}
