package io.sagaledger.gateway;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;

/** Records what the gateway asks of the node, and lets a test make the node's calls. */
final class FakeMessageStreams implements MessageStreams {
    record Acknowledgement(int participantId, long streamId, long sequence) {}

    record FakeStream(int participantId, Listener listener, BlockingQueue<Boolean> writabilities, CountDownLatch closed)
            implements Stream {
        @Override
        public void setWritable(boolean isWritable) {
            writabilities.add(isWritable);
        }

        @Override
        public void close() {
            closed.countDown();
        }
    }

    final BlockingQueue<FakeStream> streams = new LinkedBlockingQueue<>();
    final BlockingQueue<Acknowledgement> acknowledgements = new LinkedBlockingQueue<>();

    /** Null lets streams open. */
    volatile CloseReason refusal;

    @Override
    public Stream openStream(int participantId, Listener listener) {
        var stream = new FakeStream(participantId, listener, new LinkedBlockingQueue<>(), new CountDownLatch(1));
        if (refusal == null) {
            listener.onOpened(77);
        } else {
            listener.onClosed(refusal);
        }
        streams.add(stream);
        return stream;
    }

    @Override
    public void acknowledgeLines(int participantId, long streamId, long sequence) {
        acknowledgements.add(new Acknowledgement(participantId, streamId, sequence));
    }
}
