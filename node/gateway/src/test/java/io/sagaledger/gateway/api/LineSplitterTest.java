package io.sagaledger.gateway.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineSplitterTest {
    private static final int MAX_LINE_BYTES = 10;
    private static final String LINES = "a\n\n0123456789\n0123456789a\n" + " ".repeat(30) + "\n" + " ".repeat(30)
            + "x\nx" + " ".repeat(30) + "\nb\r\n";

    @ParameterizedTest
    @CsvSource({"c,c", "0123456789,0123456789", "0123456789a,too long", "0123456789012345678901,too long"})
    void splitsAtEveryFragmentation(String lastLine, String expectedLastLine) {
        byte[] input = (LINES + lastLine).getBytes(US_ASCII);
        for (int fragmentLength = 1; fragmentLength <= input.length; fragmentLength++) {
            var splitter = new LineSplitter(MAX_LINE_BYTES);
            List<String> lines = new ArrayList<>();
            for (int start = 0; start < input.length; start += fragmentLength) {
                ByteBuf content = Unpooled.wrappedBuffer(input, start, Math.min(fragmentLength, input.length - start));
                while (content.isReadable()) {
                    splitter.readContent(content);
                    collectLines(splitter, lines);
                }
            }
            for (int repetition = 0; repetition < 2; repetition++) {
                splitter.endInput();
                collectLines(splitter, lines);
            }
            assertThat(lines)
                    .as("fragmentLength=%d", fragmentLength)
                    .containsExactly(
                            "a",
                            "blank",
                            "0123456789",
                            "too long",
                            "blank",
                            "too long",
                            "too long",
                            "b\r",
                            expectedLastLine);
        }
    }

    private static void collectLines(LineSplitter splitter, List<String> lines) {
        for (; splitter.isLineComplete(); splitter.discardLine()) {
            String text = new String(splitter.getBuffer(), splitter.getLineStart(), splitter.getLineLength(), US_ASCII);
            lines.add(splitter.isLineTooLong() ? "too long" : splitter.isLineBlank() ? "blank" : text);
        }
    }
}
