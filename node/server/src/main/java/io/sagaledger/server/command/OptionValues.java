package io.sagaledger.server.command;

import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Corrects which option values picocli accepts. */
final class OptionValues {
    private OptionValues() {}

    /** Keeps a value such as {@code -Vabc} from counting as the option {@code -V}, in {@code command} and its subcommands. */
    static void allowLeadingHyphens(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        // As a cluster of short options, a positional value such as -Vabc would print the version and exit with 0.
        spec.parser().posixClusteredShortOptionsAllowed(false);
        // An option with several values would consume all later options.
        spec.parser()
                .allowOptionsAsOptionParameters(spec.options().stream()
                        .allMatch(option -> option.arity().max() <= 1));
        command.getSubcommands().values().forEach(OptionValues::allowLeadingHyphens);
    }

    /** Refuses an option in the position of a value, and a repeated key of a map. {@code arguments} is the whole command line. */
    static void checkValues(ParseResult parsed, List<String> arguments) {
        CommandSpec command = parsed.commandSpec();
        for (OptionSpec option : parsed.matchedOptionsSet()) {
            List<String> values = option.originalStringValues();
            for (String value : values) {
                String name = value.split("=", 2)[0];
                if ((command.optionsMap().containsKey(name)
                                || command.negatedOptionsMap().containsKey(name))
                        && !arguments.contains(option.longestName() + "=" + value)) {
                    throw new ParameterException(
                            command.commandLine(),
                            "Expected parameter for option '%s' but found '%s'".formatted(option.longestName(), value));
                }
            }
            if (option.getValue() instanceof Map<?, ?> pairs && pairs.size() < values.size()) {
                throw new ParameterException(
                        command.commandLine(),
                        "Option '%s' repeats a key in %s".formatted(option.longestName(), values));
            }
        }
        parsed.subcommands().forEach(subcommand -> checkValues(subcommand, arguments));
    }
}
