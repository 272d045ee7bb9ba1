package io.sagaledger.gateway.iso;

import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/**
 * The period in which a message may move money: half of the key period on either side of its creation time. The keys of its first
 * execution therefore last until it ends, and a replayed message pays nothing, however old it is.
 */
record MessageValidity(Instant creationTime, Duration tolerance) {
    /** The field of the problems. */
    private static final String ELEMENT = "CreDtTm";

    static MessageValidity of(Instant creationTime, Settings settings) {
        int keyHours = Objects.requireNonNullElse(settings.retention(), Retention.DEFAULT)
                .keyHours();
        return new MessageValidity(creationTime, Duration.ofHours(keyHours).dividedBy(2));
    }

    Instant getEnd() {
        return creationTime.plus(tolerance);
    }

    boolean hasStarted() {
        return !Instant.now().isBefore(creationTime.minus(tolerance));
    }

    boolean hasEnded() {
        return !Instant.now().isBefore(getEnd());
    }

    Response.Problem createProblem() {
        return Response.Problem.ofInvalidField(
                ELEMENT,
                "%s=%s is more than %d minutes from the present. This message had no effect, but an earlier copy may have had one."
                        .formatted(ELEMENT, creationTime, tolerance.toMinutes()));
    }
}
