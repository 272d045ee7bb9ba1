package io.sagaledger.approval;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.MessageConsumer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs the example endpoint with a policy that declines amounts above a threshold. */
@Command(
        name = "approval-endpoint",
        description = "Runs an example approval endpoint for the debits and credits of one participant.")
public final class ApprovalEndpointCommand implements Callable<Integer>, ApprovalPolicy {
    @Spec
    private CommandSpec spec;

    @Option(names = "--host", description = "Address to listen on (default: ${DEFAULT-VALUE}).")
    private String host = "127.0.0.1";

    @Option(names = "--port", description = "Port to listen on (default: ${DEFAULT-VALUE}).")
    private int port = 7300;

    @Option(
            names = "--signing-secret",
            defaultValue = "${env:SAGALEDGER_SIGNING_SECRET:-}",
            description = "The participant's signing_secret (default: SAGALEDGER_SIGNING_SECRET).")
    private String signingSecret = "";

    @Option(
            names = "--decline-above",
            paramLabel = "AMOUNT",
            description = "Declines larger amounts (default: approves all).")
    private long maxApprovedAmount = Long.MAX_VALUE;

    @Option(
            names = "--reason-code",
            paramLabel = "CODE",
            description = "The reason_code of a decline (default: ${DEFAULT-VALUE}, amount not allowed).")
    private String reasonCode = "AM02";

    @Option(names = "--no-verdict", description = "Answers pending and never decides, so that each transfer expires.")
    private boolean noVerdict;

    @Option(names = "--print-outcomes", description = "Prints each cancel and credited notice.")
    private boolean printOutcomes;

    @Option(
            names = "--delay-ms",
            description = "Answers pending and submits the verdict after this delay. Needs --url and --token.")
    private long delayMillis;

    @Option(names = "--pull", description = "Reads message streams instead of listening. Needs --url and --token.")
    private boolean pull;

    @Option(names = "--url", split = ",", description = "Node URLs for late verdicts and for --pull.")
    private List<URI> nodeUrls = List.of();

    @Option(
            names = "--token",
            defaultValue = "${env:SAGALEDGER_TOKEN:-}",
            description = "The participant's token (default: SAGALEDGER_TOKEN).")
    private String token = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        if (pull) {
            pullMessages();
            return 0;
        }
        var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (var endpoint = new ApprovalEndpoint(
                group.next(),
                new InetSocketAddress(host, port),
                signingSecret,
                this,
                new HttpVerdictSender(nodeUrls, token))) {
            spec.commandLine()
                    .getOut()
                    .printf("Listening on http://%s:%d/%n", host, endpoint.getPort())
                    .flush();
            group.terminationFuture().await();
        } finally {
            var _ = group.shutdownGracefully();
        }
        return 0;
    }

    private void pullMessages() throws IOException, InterruptedException {
        try (var client = new SagaledgerClient(new ClientConfig(nodeUrls, token));
                MessageConsumer consumer = client.openMessageConsumer(new PullingBank(this))) {
            consumer.awaitConnection();
            spec.commandLine().getOut().printf("Pulling messages%n").flush();
            consumer.awaitTermination();
        } catch (SagaledgerException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    @Override
    public Decision decideTransfer(ApprovalRequest request) {
        if (noVerdict) {
            return Decision.UNDECIDED;
        }
        return request.amount() <= maxApprovedAmount
                ? new Decision(Verdict.APPROVED, delayMillis)
                : new Decision(Verdict.DECLINED, delayMillis, reasonCode);
    }

    @Override
    public void recordOutcome(ApprovalRequest notice) {
        if (printOutcomes) {
            spec.commandLine()
                    .getOut()
                    .printf(
                            "%s transfer_id=%s amount=%d currency=%s%s%n",
                            notice.type().getJsonValue(),
                            notice.transferId(),
                            notice.amount(),
                            notice.currency(),
                            notice.reason() == null ? "" : " reason=" + notice.reason())
                    .flush();
        }
    }

    @Override
    public void recordRecall(ApprovalRequest notice) {
        recordOutcome(notice);
    }

    private void validateOptions() {
        if (!pull && signingSecret.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(), "--signing-secret or SAGALEDGER_SIGNING_SECRET is required");
        }
        if (!reasonCode.matches("[A-Za-z0-9._-]{1,35}")) {
            throw new ParameterException(
                    spec.commandLine(), "--reason-code must have 1 to 35 ASCII letters, digits, '.', '_' and '-'");
        }
        if (delayMillis < 0) {
            throw new ParameterException(spec.commandLine(), "--delay-ms=" + delayMillis + " must not be negative");
        }
        if ((pull || delayMillis > 0) && (nodeUrls.isEmpty() || token.isEmpty())) {
            throw new ParameterException(
                    spec.commandLine(), (pull ? "--pull" : "--delay-ms") + " requires --url and --token");
        }
    }
}
