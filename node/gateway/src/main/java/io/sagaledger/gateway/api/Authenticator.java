package io.sagaledger.gateway.api;

import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.TokenHasher;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.BackendClient;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves bearer tokens. A token created at another site may not have reached this node, so an unknown token is rejected
 * only after a confirmed settings read that started after the request arrived. One such read is in flight at a time and
 * serves all waiting requests. Confined to one event loop.
 */
final class Authenticator {

    private final byte[] operatorTokenHash;
    private final SettingsCache settings;
    private final BackendClient client;
    /** Bounded, because each request counts as anonymous memory, and is removed when its client disconnects. */
    private Set<WaitingRequest> waitingRequests = new LinkedHashSet<>();

    private boolean readInFlight;

    private record WaitingRequest(String tokenHash, Consumer<Credential> onSuccess, Consumer<ApiException> onFailure) {}

    Authenticator(String operatorTokenHash, SettingsCache settings, BackendClient client) {
        this.operatorTokenHash = operatorTokenHash.getBytes(StandardCharsets.US_ASCII);
        this.settings = settings;
        this.client = client;
    }

    /** Calls one of the callbacks, possibly during this call, unless {@code exchange} closes first. */
    void authenticateToken(Exchange exchange, Consumer<Credential> onSuccess, Consumer<ApiException> onFailure) {
        String tokenHash = exchange.findTokenHash();
        if (tokenHash == null) {
            onFailure.accept(
                    ApiException.of(ErrorCode.UNAUTHORIZED, "the header 'Authorization: Bearer TOKEN' is required"));
            return;
        }
        Credential credential = findCredential(tokenHash);
        if (credential != null) {
            onSuccess.accept(credential);
        } else {
            awaitSettings(exchange, tokenHash, onSuccess, onFailure);
        }
    }

    /** Checks the token of an authenticated request again, after a confirmed settings read or its failure. */
    void confirmToken(Exchange exchange, Consumer<Credential> onSuccess, Consumer<ApiException> onFailure) {
        awaitSettings(exchange, Objects.requireNonNull(exchange.findTokenHash()), onSuccess, onFailure);
    }

    private void awaitSettings(
            Exchange exchange, String tokenHash, Consumer<Credential> onSuccess, Consumer<ApiException> onFailure) {
        if (exchange.getMemory().tryRetainBytes(0)) {
            WaitingRequest request = new WaitingRequest(tokenHash, onSuccess, onFailure);
            Set<WaitingRequest> requests = waitingRequests;
            requests.add(request);
            exchange.setCloseAction(() -> requests.remove(request));
            readSettings();
        } else {
            onFailure.accept(
                    ApiException.of(ErrorCode.OVERLOADED, "too many requests with unknown tokens await verification"));
        }
    }

    boolean isKnownToken(@Nullable CharSequence authorization) {
        String tokenHash = TokenHasher.hashBearerToken(authorization);
        return tokenHash != null && findCredential(tokenHash) != null;
    }

    private @Nullable Credential findCredential(String tokenHash) {
        Principal principal = settings.findPrincipal(tokenHash);
        if (principal == null) {
            principal = findOperator(settings.getOperatorTokens(), tokenHash);
        }
        return principal == null ? null : new Credential(principal, tokenHash);
    }

    private @Nullable Principal findOperator(OperatorTokens tokens, String tokenHash) {
        if (MessageDigest.isEqual(operatorTokenHash, tokenHash.getBytes(StandardCharsets.US_ASCII))) {
            return tokens.findRole(OperatorTokens.INITIAL_PRINCIPAL) == null ? null : OperatorTokens.INITIAL_PRINCIPAL;
        }
        return tokens.findCaller(tokenHash, settings.getNewest().featureLevel());
    }

    private void readSettings() {
        if (readInFlight || waitingRequests.isEmpty()) {
            return;
        }
        Set<WaitingRequest> requests = waitingRequests;
        waitingRequests = new LinkedHashSet<>();
        readInFlight = true;
        client.submitRequest(Principal.OPERATOR, settings.createRefreshRequest(), response -> {
            readInFlight = false;
            readSettings();
            if (response instanceof Response.CurrentSettings current) {
                settings.recordSettings(current.settings());
            }
            ApiException failure = response instanceof Response.Problem problem
                    ? describeReadFailure(problem)
                    : ApiException.of(Credential.INVALID_TOKEN);
            List<WaitingRequest> completedRequests = List.copyOf(requests);
            requests.clear();
            completedRequests.forEach(request -> completeRequest(request, failure));
        });
    }

    private void completeRequest(WaitingRequest request, ApiException failure) {
        Credential credential = findCredential(request.tokenHash());
        if (credential == null) {
            request.onFailure().accept(failure);
        } else {
            request.onSuccess().accept(credential);
        }
    }

    /** The waiting request was never forwarded, so its outcome is known even if the settings read timed out. */
    private static ApiException describeReadFailure(Response.Problem problem) {
        ErrorCode code = problem.code() == ErrorCode.OVERLOADED ? ErrorCode.OVERLOADED : ErrorCode.NO_QUORUM;
        return ApiException.of(
                code, "the bearer token is unknown to this node and cannot be verified: " + problem.detail());
    }
}
