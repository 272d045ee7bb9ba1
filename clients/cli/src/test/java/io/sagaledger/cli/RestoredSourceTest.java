package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class RestoredSourceTest {
    @Test
    @Timeout(300)
    @ExpectedToFail(value = "K13", withExceptions = MultipleFailuresError.class)
    void refusesPaymentsOnceItsBackupIsRestored(@TempDir Path directory) throws Exception {
        Path backupDirectory = directory.resolve("backup");
        try (LocalCluster source =
                LocalCluster.create(directory.resolve("source"), new ClusterOptions(1, 1, NetworkProfile.NONE))) {
            source.startNodes();
            var operator = new ApiCaller(
                    List.of(source.getNodes().getFirst().url()),
                    source.readClusterFile().getOperatorToken());
            operator.getResult("POST /v1/accounts", null, "{'id':1,'currency':'EUR','opening_balance':100}");
            operator.getResult("POST /v1/accounts", null, "{'id':2,'currency':'EUR'}");
            CommandOutput.captureOutput(
                    0, "backup", "--cluster=" + source.getDirectory(), "--output=" + backupDirectory);
            CommandOutput.captureOutput(
                    0, "restore", "--backup=" + backupDirectory, "--directory=" + directory.resolve("restored"));

            JsonNode transfer = operator.getBody("POST /v1/transfers", "key", "{'payer':1,'payee':2,'amount':100}");

            assertAll(() -> assertThat(transfer.path("state").asText()).isNotEqualTo("completed"));
        }
    }
}
