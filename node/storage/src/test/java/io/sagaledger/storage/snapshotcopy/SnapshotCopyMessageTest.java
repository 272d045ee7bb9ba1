package io.sagaledger.storage.snapshotcopy;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.wire.ReadRequest;
import io.sagaledger.storage.wire.ResourceKind;
import io.sagaledger.storage.wire.SnapshotCopyHeader;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Frames of a later release. */
class SnapshotCopyMessageTest {
    @Test
    void ignoresAnUnknownMessageType() {
        byte[] emptyField99 = HexFormat.of().parseHex("9a0600");

        assertThat(SnapshotCopyMessage.decodeFrame(createFrame(emptyField99))).isNull();
    }

    @Test
    void decodesARequestForAnUnknownResourceSoThatItCanBeAnswered() {
        var header = SnapshotCopyHeader.newBuilder()
                .setRequestId(7)
                .setRequest(ReadRequest.newBuilder().setKindValue(99));

        assertThat(SnapshotCopyMessage.decodeFrame(createFrame(header.build().toByteArray())))
                .isEqualTo(new SnapshotCopyMessage.Request(7, new Resource(0, ResourceKind.UNRECOGNIZED, 0), 0, 0));
    }

    private static byte[] createFrame(byte[] header) {
        var frame = new ByteWriter();
        frame.writeBytes(header);
        frame.writeInt(Checksums.computeChecksum(0, frame.getArray(), 0, frame.size()));
        return frame.toByteArray();
    }
}
