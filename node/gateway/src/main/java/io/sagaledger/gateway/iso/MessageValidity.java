package io.sagaledger.gateway.iso;

import io.sagaledger.model.ReplayGuard;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/**
 * The period in which a message may move money: half of the key period on either side of its creation time. The keys of its first
 * execution therefore last until it ends, and a replayed message pays nothing.
 *
 * @param creationCutoff see {@link ReplayGuard#creationCutoffMillis}
 */
record MessageValidity(Instant creationTime, Duration tolerance, Instant creationCutoff, Instant now) {
    /** The field of the problems. */
    private static final String ELEMENT = "CreDtTm";

    /** A shard refuses a deadline that is more than an hour ahead. */
    private static final Duration MAX_DEADLINE_DELAY = Duration.ofMinutes(30);

    static MessageValidity of(Instant creationTime, Settings settings, Instant now) {
        Retention retention = Objects.requireNonNullElse(settings.retention(), Retention.DEFAULT);
        return new MessageValidity(
                creationTime,
                ReplayGuard.getTolerance(retention.keyHours()),
                Instant.ofEpochMilli(retention.replayGuard().creationCutoffMillis()),
                now);
    }

    /** Returns the latest start of a payment that is submitted now. */
    Instant getDeadline() {
        Instant end = creationTime.plus(tolerance);
        Instant latest = now.plus(MAX_DEADLINE_DELAY);
        return end.isBefore(latest) ? end : latest;
    }

    boolean isCurrent() {
        return isWithinTolerance() && creationTime.isAfter(creationCutoff);
    }

    private boolean isWithinTolerance() {
        return Duration.between(creationTime, now).abs().compareTo(tolerance) < 0;
    }

    Response.Problem createProblem() {
        String cause = isWithinTolerance()
                ? "had expired before key_hours was raised"
                : "is more than %d minutes from the present".formatted(tolerance.toMinutes());
        return Response.Problem.ofInvalidField(
                ELEMENT,
                "%s=%s %s. This message had no effect, but an earlier copy may have had one."
                        .formatted(ELEMENT, creationTime, cause));
    }
}
