package io.sagaledger.gateway.api;

import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;

/** An authenticated caller, with the token hash by which a long-lived stream detects revocation. */
record Credential(Principal principal, String tokenHash) {
    static final Response.Problem INVALID_TOKEN =
            new Response.Problem(ErrorCode.UNAUTHORIZED, "the bearer token is unknown or revoked");

    /** The caller of a public route. It matches no participant. */
    static final Credential ANONYMOUS = new Credential(new Principal(Integer.MAX_VALUE, Integer.MAX_VALUE), "");

    boolean isRevoked(SettingsCache settings) {
        return principal.isOperator()
                ? settings.getOperatorTokens().findRole(principal) == null
                : settings.findPrincipal(tokenHash) == null;
    }
}
