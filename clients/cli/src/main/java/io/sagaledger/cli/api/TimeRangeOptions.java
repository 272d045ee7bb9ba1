package io.sagaledger.cli.api;

import io.sagaledger.client.TimeRange;
import io.sagaledger.model.Rfc3339;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that select a range of times. */
public final class TimeRangeOptions {
    static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return text.contains(":")
                        ? Rfc3339.parseTime(text).toInstant()
                        : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            } catch (DateTimeParseException _) {
                throw new TypeConversionException(
                        "'%s' is neither an RFC 3339 time, such as 2027-01-31T00:00:00+01:00, nor a date"
                                .formatted(text));
            }
        }
    }

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description =
                    "The start of the range: an RFC 3339 time, or a date for its midnight in UTC. Default: the oldest record.")
    private @Nullable Instant from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "The end of the range, which is excluded. Default: the present.")
    private @Nullable Instant to;

    public TimeRange toRange() {
        if (from != null && to != null && to.isBefore(from)) {
            throw new IllegalArgumentException("--to=%s is before --from=%s".formatted(to, from));
        }
        return new TimeRange(from, to);
    }
}
