package io.sagaledger.gateway;

import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;

/** Who may call a route. Whatever the access, an operator needs the role admin to write. */
public enum Access {
    /** Needs no token. */
    PUBLIC,
    /** Needs the token of a participant, a viewer or an admin. */
    AUTHENTICATED,
    /** Needs an operator's token of any role. */
    METRICS,
    /** Needs the token of a viewer or an admin. */
    OPERATOR,
    ADMIN;

    /** Throws an {@link ApiException} unless the authenticated {@code principal} has this access. */
    public void checkPrincipal(Principal principal, boolean write, SettingsCache settings) {
        if (principal.isOperator()) {
            Response.Problem problem = settings.getOperatorTokens().checkRole(principal, getRequiredRole(write));
            if (problem != null) {
                throw ApiException.of(problem);
            }
        } else if (this != AUTHENTICATED && this != PUBLIC) {
            throw ApiException.of(ErrorCode.FORBIDDEN, "this route needs the operator token");
        }
    }

    private OperatorRole getRequiredRole(boolean write) {
        if (write || this == ADMIN) {
            return OperatorRole.ADMIN;
        }
        return this == METRICS ? OperatorRole.METRICS : OperatorRole.VIEWER;
    }
}
