package io.sagaledger.cli.api;

import io.sagaledger.client.Message;
import io.sagaledger.client.MessageConsumer;
import io.sagaledger.client.MessageHandler;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import io.sagaledger.server.command.RootCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code messages} command. */
@Command(
        name = "messages",
        description = {
            "Print the approval requests and notices of a participant that pulls, until interrupted.",
            "It needs the participant's token. A printed message is acknowledged, so no other consumer gets it."
        })
public final class MessagesCommand implements Callable<Integer>, MessageHandler {
    @Mixin
    private ApiInvocation api = new ApiInvocation();

    @Option(
            names = "--approved",
            paramLabel = "true|false",
            arity = "1",
            description = "Answer every request with this verdict. Default: leave that to 'transfer verdict'.")
    private @Nullable Boolean approved;

    @Mixin
    private ReasonCodeOption reason = new ReasonCodeOption();

    /** Whether a message may have been acknowledged or answered, so that a failure cannot report that nothing has changed. */
    private volatile boolean hasConsumed;

    @Override
    public Integer call() throws IOException {
        try {
            int exitCode = api.runOperation(this::consumeMessages, Object::toString, _ -> true);
            return hasConsumed ? RootCommand.EXIT_OUTCOME_UNKNOWN : exitCode;
        } catch (IllegalStateException failure) {
            if (!System.out.checkError()) {
                throw failure;
            }
            // RootCommand reports the failed output.
            return RootCommand.EXIT_OUTCOME_UNKNOWN;
        }
    }

    /** Returns only after a failure. */
    private CompletableFuture<Object> consumeMessages(SagaledgerClient client) {
        try (MessageConsumer consumer = client.openMessageConsumer(this)) {
            consumer.awaitConnection();
            System.err.println("Waiting for messages");
            consumer.awaitTermination();
            throw new IllegalStateException("The client was closed.");
        } catch (SagaledgerException | InterruptedException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    @Override
    public @Nullable Verdict decideRequest(Message request) {
        printMessage(request);
        return approved == null ? null : new Verdict(approved, reason.getReasonCode());
    }

    @Override
    public void recordOutcome(Message notice) {
        printMessage(notice);
    }

    @Override
    public void recordRecall(Message notice) {
        printMessage(notice);
    }

    /** A notice that was not written must not be acknowledged. */
    private void printMessage(Message message) {
        hasConsumed = true;
        api.printResult(message, MessagesCommand::formatMessage);
        if (System.out.checkError()) {
            throw new UncheckedIOException(new IOException("cannot write to the standard output"));
        }
    }

    private static String formatMessage(Message message) {
        if (message.document() != null) {
            return XmlLines.formatDocument(message.document());
        }
        return "%s transfer_id=%s epoch=%d payer=%d payee=%d amount=%d currency=%s%s%s"
                .formatted(
                        message.type().name().toLowerCase(Locale.ROOT),
                        message.transferId(),
                        message.epoch(),
                        message.payer(),
                        message.payee(),
                        message.amount(),
                        message.currency(),
                        message.refundOf() == null ? "" : " refund_of=" + message.refundOf(),
                        message.reason() == null ? "" : " reason=" + message.reason());
    }
}
