package io.sagaledger.approval;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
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
@Command(name = "approval-endpoint", description = "Runs an example approval endpoint for one participant.")
public final class ApprovalEndpointCommand implements Callable<Integer> {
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
            names = "--delay-ms",
            description = "Answers pending and submits the verdict after this delay. Needs --url and --token.")
    private long delayMillis;

    @Option(names = "--url", split = ",", description = "Node URLs for late verdicts.")
    private List<URI> nodeUrls = List.of();

    @Option(
            names = "--token",
            defaultValue = "${env:SAGALEDGER_TOKEN:-}",
            description = "The participant's token (default: SAGALEDGER_TOKEN).")
    private String token = "";

    @Override
    public Integer call() throws InterruptedException {
        validateOptions();
        ApprovalPolicy policy = request ->
                new Decision(request.amount() <= maxApprovedAmount ? Verdict.APPROVED : Verdict.DECLINED, delayMillis);
        var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (var endpoint = new ApprovalEndpoint(
                group.next(),
                new InetSocketAddress(host, port),
                signingSecret,
                policy,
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

    private void validateOptions() {
        if (signingSecret.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(), "--signing-secret or SAGALEDGER_SIGNING_SECRET is required");
        }
        if (delayMillis < 0) {
            throw new ParameterException(spec.commandLine(), "--delay-ms=" + delayMillis + " must not be negative");
        }
        if (delayMillis > 0 && (nodeUrls.isEmpty() || token.isEmpty())) {
            throw new ParameterException(spec.commandLine(), "--delay-ms requires --url and --token");
        }
    }
}
