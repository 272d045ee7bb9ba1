package io.sagaledger.cli.api;

import io.sagaledger.client.Participant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The changes that {@code participant quotas} makes. */
final class QuotaOptions {
    private static final String LABEL = "COUNT|unlimited";

    /** {@code count} is null for no limit. */
    record Quota(@Nullable Long count) {}

    static final class QuotaConverter implements ITypeConverter<Quota> {
        @Override
        public Quota convert(String value) {
            try {
                return new Quota(value.equals("unlimited") ? null : Long.valueOf(value));
            } catch (NumberFormatException _) {
                throw new TypeConversionException("'%s' is neither an integer nor 'unlimited'".formatted(value));
            }
        }
    }

    @Option(
            names = "--accounts",
            paramLabel = LABEL,
            converter = QuotaConverter.class,
            description = "The most accounts that it may have.")
    private @Nullable Quota accounts;

    @Option(
            names = "--open-sagas",
            paramLabel = LABEL,
            converter = QuotaConverter.class,
            description = "The most unfinished transfers, holds and refunds that it may have.")
    private @Nullable Quota openSagas;

    @Option(
            names = "--aliases",
            paramLabel = LABEL,
            converter = QuotaConverter.class,
            description = "The most aliases that it may have.")
    private @Nullable Quota aliases;

    void checkOptions() {
        if (accounts == null && openSagas == null && aliases == null) {
            throw new IllegalArgumentException(
                    "at least one of --accounts, --open-sagas and --aliases is required; 'unlimited' removes a quota");
        }
    }

    Participant.Quotas applyTo(Participant.Quotas current) {
        return new Participant.Quotas(
                accounts == null ? current.accounts() : accounts.count(),
                openSagas == null ? current.openSagas() : openSagas.count(),
                aliases == null ? current.aliases() : aliases.count());
    }
}
