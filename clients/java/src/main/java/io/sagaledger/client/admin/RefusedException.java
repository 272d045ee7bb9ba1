package io.sagaledger.client.admin;

import io.sagaledger.client.SagaledgerException;
import java.io.IOException;
import java.net.HttpURLConnection;

/** A response with a status other than 200. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final SagaledgerException problem;

    RefusedException(String request, SagaledgerException problem) {
        super("%s (status=%s from %s)".formatted(problem.getMessage(), problem.getStatus(), request));
        this.problem = problem;
    }

    public boolean isTokenRefused() {
        return problem.getStatus() == HttpURLConnection.HTTP_UNAUTHORIZED
                || problem.getStatus() == HttpURLConnection.HTTP_FORBIDDEN;
    }

    public boolean isConflict() {
        return problem.getStatus() == HttpURLConnection.HTTP_CONFLICT;
    }

    boolean isOutcomeUnknown() {
        return problem.isOutcomeUnknown();
    }

    /** The code {@code conflict} means that a concurrent change of the cluster map won. */
    boolean isRetryable() {
        return problem.isRetryable() || problem.getCode().equals("conflict");
    }
}
