package io.sagaledger.gateway.iso;

import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/**
 * The period in which a message may move money: half of the key period on either side of its creation time. The keys of its first
 * execution therefore last until it ends, and a replayed message pays nothing.
 */
record MessageValidity(Instant creationTime, Duration tolerance, Instant now) {
    /** The field of the problems. */
    private static final String ELEMENT = "CreDtTm";

    /** A shard refuses a deadline that is more than an hour ahead. */
    private static final Duration MAX_DEADLINE_DELAY = Duration.ofMinutes(30);

    /** A longer key period does not extend the validity, because raising {@code key_hours} restores no deleted key. */
    private static final int MAX_VALIDITY_HOURS = 24;

    static MessageValidity of(Instant creationTime, Settings settings, Instant now) {
        int keyHours = Objects.requireNonNullElse(settings.retention(), Retention.DEFAULT)
                .keyHours();
        return new MessageValidity(
                creationTime,
                Duration.ofHours(Math.min(keyHours, MAX_VALIDITY_HOURS)).dividedBy(2),
                now);
    }

    /** Returns the latest start of a payment that is submitted now. */
    Instant getDeadline() {
        Instant end = creationTime.plus(tolerance);
        Instant latest = now.plus(MAX_DEADLINE_DELAY);
        return end.isBefore(latest) ? end : latest;
    }

    boolean isCurrent() {
        return Duration.between(creationTime, now).abs().compareTo(tolerance) < 0;
    }

    Response.Problem createProblem() {
        return Response.Problem.ofInvalidField(
                ELEMENT,
                "%s=%s is more than %d minutes from the present. This message had no effect, but an earlier copy may have had one."
                        .formatted(ELEMENT, creationTime, tolerance.toMinutes()));
    }
}
