package io.sagaledger.cli.cluster;

import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/** Says which controls a forced recovery can have undone. The lost writes are unknown, so it names their time and what is in force. */
final class LostControlsReport {
    private static final long TIMEOUT_SECONDS = 30;

    private LostControlsReport() {}

    /** Reads the tokens with the first of {@code configs} whose token is valid, because the recovery can have lost a rotation. */
    static void printReport(List<ClientConfig> configs, ClusterApi.Recovery recovery) throws InterruptedException {
        System.out.println(
                "Recent token revocations, suspensions, freezes, closures, limits and quotas may be lost. Repeat them now.");
        System.out.printf(
                "The operator and every participant must repeat each freeze, closure, limit and change of an alias that they made since %s.%n",
                recovery.lossStartTime());
        System.out.print(readTokens(configs));
        System.out.println("Run 'sagaledger operator list' to see which operators' tokens are valid.");
        System.out.println("Run 'sagaledger audit --deep' to see which transfers were lost.");
    }

    private static String readTokens(List<ClientConfig> configs) throws InterruptedException {
        String tokenWarning = "";
        for (ClientConfig config : configs) {
            try (SagaledgerClient client = new SagaledgerClient(config)) {
                return tokenWarning
                        + client.listParticipants()
                                .thenApply(LostControlsReport::formatTokens)
                                .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            } catch (ExecutionException | TimeoutException exception) {
                if (!(exception.getCause() instanceof SagaledgerException problem)
                        || problem.getStatus() != HttpURLConnection.HTTP_UNAUTHORIZED) {
                    break;
                }
                tokenWarning =
                        "The recovery has lost this command's token. Use one from before its creation, and rotate that again.%n"
                                .formatted();
            }
        }
        return tokenWarning
                + "Once every shard serves, 'sagaledger participant list' shows the valid tokens.%n".formatted();
    }

    private static String formatTokens(List<Participant.Summary> participants) {
        String lines = participants.stream()
                .filter(participant -> !participant.tokenIds().isEmpty())
                .map(participant -> "  %s: %s%n".formatted(participant.name(), participant.tokenIds()))
                .collect(Collectors.joining());
        return lines.isEmpty()
                ? ""
                : "These token ids are valid. Revoke again those that were revoked:%n%s".formatted(lines);
    }
}
