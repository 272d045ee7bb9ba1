package io.sagaledger.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    @Test
    void readsAnApprovalCallOfRelease040(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("history.ndjson"), """
                {"event":"ApprovalCall","time_micros":5,"type":"approve","transfer_id":"t1","epoch":2,"site":"s3",\
                "signature_valid":true,"verdict":"pending"}
                """);

        assertThat(HistoryFile.readEvents(file))
                .containsExactly(new ApprovalCall(5, "approve", "t1", 2, "s3", true, "pending"));
    }
}
