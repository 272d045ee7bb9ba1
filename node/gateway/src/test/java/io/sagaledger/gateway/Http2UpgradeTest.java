package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class Http2UpgradeTest extends GatewayTestBase {
    private static final String REQUEST = """
            GET /openapi.yaml HTTP/1.1\r
            Host: localhost\r
            Connection: Upgrade, HTTP2-Settings\r
            Upgrade: h2c\r
            HTTP2-Settings: AAMAAABk\r
            \r
            """;
    private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";
    private static final int END_OF_HEAD = 0x0d0a0d0a;

    private record FrameHeader(byte type, byte flags) {}

    @Test
    void answersTheUpgradingRequestAfterTheClientsPreface() throws Exception {
        try (Socket socket = sendRaw(REQUEST)) {
            var input = new DataInputStream(socket.getInputStream());
            int lastBytes = 0;
            while (lastBytes != END_OF_HEAD) {
                lastBytes = (lastBytes << Byte.SIZE) | input.readUnsignedByte();
            }
            socket.getOutputStream().write(PREFACE.getBytes(StandardCharsets.US_ASCII));

            boolean acknowledged = false;
            for (FrameHeader frame = skipFrame(input);
                    frame.type() != Http2FrameTypes.HEADERS;
                    frame = skipFrame(input)) {
                acknowledged |= frame.type() == Http2FrameTypes.SETTINGS && frame.flags() == Http2Flags.ACK;
            }

            assertThat(acknowledged).isTrue();
        }
    }

    private static FrameHeader skipFrame(DataInputStream input) throws IOException {
        int lengthAndType = input.readInt();
        var header = new FrameHeader((byte) lengthAndType, input.readByte());
        input.skipNBytes((long) Integer.BYTES + (lengthAndType >>> Byte.SIZE));
        return header;
    }
}
