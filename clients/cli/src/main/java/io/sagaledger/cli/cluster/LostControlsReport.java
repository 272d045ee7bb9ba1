package io.sagaledger.cli.cluster;

import io.sagaledger.client.Audit;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Says which controls a forced recovery can have undone. The lost writes are unknown, so it names their time and what is in force. */
final class LostControlsReport {
    private static final long TIMEOUT_SECONDS = 30;

    private LostControlsReport() {}

    static void printReport(ClientConfig config, Set<Integer> forcedShards) throws InterruptedException {
        System.out.println(
                "Recent token revocations, suspensions, freezes, closures, limits and quotas may be lost. Repeat them now.");
        try (SagaledgerClient client = new SagaledgerClient(config)) {
            System.out.print(client.getAudit(false)
                    .thenCombine(
                            client.listParticipants(),
                            (audit, participants) ->
                                    formatAccountControls(audit, forcedShards) + formatTokens(participants))
                    .get(TIMEOUT_SECONDS, TimeUnit.SECONDS));
        } catch (ExecutionException | TimeoutException _) {
            System.out.println(
                    "Not every shard serves yet. Once all do, 'sagaledger audit' shows the times whose writes are lost, "
                            + "and 'sagaledger participant list' the valid tokens.");
        }
        System.out.println("Run 'sagaledger operator list' to see which operators' tokens are valid.");
        System.out.println("Run 'sagaledger audit --deep' to see which transfers were lost.");
    }

    static String formatAccountControls(Audit audit, Set<Integer> forcedShards) {
        List<Audit.Gap> gaps =
                audit.losses() == null ? List.of() : audit.losses().gaps();
        Map<Integer, Instant> latestStartsByShard = gaps.stream()
                .filter(gap -> forcedShards.contains(gap.shard()))
                .collect(Collectors.toMap(
                        Audit.Gap::shard,
                        gap -> Instant.parse(gap.start()),
                        BinaryOperator.maxBy(Comparator.<Instant>naturalOrder())));
        return latestStartsByShard.isEmpty()
                ? ""
                : "The operator and every participant must repeat each freeze, closure and limit that they set since %s.%n"
                        .formatted(Collections.min(latestStartsByShard.values()));
    }

    static String formatTokens(List<Participant.Summary> participants) {
        String lines = participants.stream()
                .filter(participant -> !participant.tokenIds().isEmpty())
                .map(participant -> "  %s: %s%n".formatted(participant.name(), participant.tokenIds()))
                .collect(Collectors.joining());
        return lines.isEmpty()
                ? ""
                : "These token ids are valid. Revoke again those that were revoked:%n%s".formatted(lines);
    }
}
