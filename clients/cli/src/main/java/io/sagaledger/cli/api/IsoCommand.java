package io.sagaledger.cli.api;

import io.sagaledger.client.IsoOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code iso20022} commands. */
@Command(name = "iso20022", description = "Send ISO 20022 messages, and read statements.")
public final class IsoCommand {
    private static final Pattern REJECTION = Pattern.compile("<(TxSts|GrpSts)>RJCT<");

    @Command(
            name = "send",
            description = "Send a message with a participant's token, and print the pacs.002. It is safe to repeat.")
    int sendMessage(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "FILE", description = "The XML message, or - for the standard input.") Path file,
            @Option(names = "--wait", description = "Wait for the outcomes of a pacs.008.") boolean wait,
            @Option(
                            names = "--timeout-ms",
                            paramLabel = "MILLISECONDS",
                            description = "Of each payment. Default: 10000.")
                    @Nullable
                    Long timeoutMs)
            throws IOException {
        byte[] message = file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
        return api.runOperation(
                client -> client.sendIsoMessage(message, new IsoOptions(wait, timeoutMs, null)),
                XmlLines::formatDocument,
                report -> !REJECTION.matcher(report).find());
    }

    @Command(name = "statement", description = "Write a participant's camt.053 of a closed window.")
    int saveStatement(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "WINDOW") int window,
            @Option(
                            names = "--output",
                            paramLabel = "FILE",
                            required = true,
                            description = "A regular file, which is replaced once the statement is complete.")
                    Path output,
            @Option(names = "--participant", paramLabel = "NAME", description = "Required with an operator's token.")
                    @Nullable
                    String participant)
            throws IOException {
        return api.runOperation(
                client ->
                        client.saveWindowStatement(window, participant, output).thenApply(Path::toString),
                file -> "Wrote " + file,
                _ -> true);
    }
}
