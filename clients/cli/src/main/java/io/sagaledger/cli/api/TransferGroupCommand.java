package io.sagaledger.cli.api;

import io.sagaledger.client.NewTransferGroup;
import io.sagaledger.client.Transfer;
import io.sagaledger.client.TransferGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The {@code transfer-group} commands. */
@Command(name = "transfer-group", description = "Create and read groups of transfers that all complete or all fail.")
public final class TransferGroupCommand {
    static final class LegConverter implements ITypeConverter<NewTransferGroup.Leg> {
        private static final Pattern LEG = Pattern.compile("(\\d{1,18}):(\\d{1,18}):(\\d{1,18})(?::(\\w+))?");

        @Override
        public NewTransferGroup.Leg convert(String text) {
            Matcher leg = LEG.matcher(text);
            if (!leg.matches()) {
                throw new TypeConversionException(
                        "'%s' is not PAYER:PAYEE:AMOUNT[:CURRENCY], such as 1:2:500".formatted(text));
            }
            return new NewTransferGroup.Leg(
                    Long.parseLong(leg.group(1)),
                    Long.parseLong(leg.group(2)),
                    Long.parseLong(leg.group(3)),
                    leg.group(4));
        }
    }

    static final class GroupOptions extends KeyOption {
        @Option(
                names = "--leg",
                required = true,
                converter = LegConverter.class,
                paramLabel = "PAYER:PAYEE:AMOUNT[:CURRENCY]",
                description = "One transfer, in minor units. Give 2 to 100.")
        private List<NewTransferGroup.Leg> legs = new ArrayList<>();

        @Option(names = "--timeout-ms", paramLabel = "MILLISECONDS", description = "The time until the deadline.")
        private @Nullable Long timeoutMillis;

        @Option(names = "--reference", paramLabel = "TEXT", description = "Text to store with every leg.")
        private @Nullable String reference;

        @Option(
                names = "--metadata",
                paramLabel = "KEY=VALUE",
                description = "A pair to store with every leg. Repeatable.")
        private Map<String, String> metadata = new HashMap<>();

        NewTransferGroup toNewGroup() {
            return new NewTransferGroup(getOrGenerateKey(), legs, timeoutMillis, reference, metadata);
        }
    }

    @Command(name = "create", description = "Run a group until every leg has ended.")
    int createGroup(@Mixin ApiInvocation api, @Mixin GroupOptions options) throws IOException {
        return api.runOperation(
                client -> client.createTransferGroup(options.toNewGroup()),
                TransferGroupCommand::formatGroup,
                group -> group.state() == Transfer.State.COMPLETED);
    }

    @Command(name = "get", description = "Read a group with its legs.")
    int getGroup(@Mixin ApiInvocation api, @Parameters(paramLabel = "ID") String id) throws IOException {
        return api.runOperation(client -> client.getTransferGroup(id), TransferGroupCommand::formatGroup, _ -> true);
    }

    private static String formatGroup(TransferGroup group) {
        Table summary = new Table("GROUP", "STATE", "REASON", "FAILED LEG");
        summary.addRow(group.id(), group.state(), group.reason(), group.failedLeg());
        Table legs = new Table("LEG", "ID", "STATE", "REASON", "PAYER", "PAYEE", "AMOUNT", "FEE", "CURRENCY");
        group.legs()
                .forEach(leg -> legs.addRow(
                        leg.leg(),
                        leg.id(),
                        leg.state(),
                        leg.reason(),
                        leg.payer(),
                        leg.payee(),
                        leg.amount(),
                        leg.fee(),
                        leg.currency()));
        return summary.formatRows() + "\n\n" + legs.formatRows()
                + (group.missingLegs().isEmpty() ? "" : "\nLost or deleted legs: " + group.missingLegs());
    }
}
