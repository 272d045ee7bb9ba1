package io.sagaledger.engine;

import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Principal;
import org.jspecify.annotations.Nullable;

/** Decides, against the shard's own settings and accounts, whether a principal may make a request. */
final class Authorizer {
    private final ReplicatedSettings settings;
    private final Ledger ledger;

    Authorizer(ReplicatedSettings settings, Ledger ledger) {
        this.settings = settings;
        this.ledger = ledger;
    }

    /** Returns why {@code request} is refused, or null. After null, the account that it reads or changes exists. */
    Response.@Nullable Problem checkAccess(Principal principal, Request request) {
        if (!settings.isValid(principal)) {
            return new Response.Problem(
                    ErrorCode.UNAUTHORIZED, "token id=" + principal.tokenId() + " is revoked or unknown");
        }
        String restrictedOperation = principal.isOperator() ? null : getRestrictedOperation(request);
        if (restrictedOperation != null) {
            return Problems.createOperatorRequired(restrictedOperation);
        }
        return switch (request) {
            case Request.CreateAccount create -> checkRequestedOwner(principal, create.participant());
            case Request.ForAccount forAccount -> checkAccountOwner(principal, forAccount);
            default -> null;
        };
    }

    private Response.@Nullable Problem checkRequestedOwner(Principal principal, @Nullable String ownerName) {
        if (ownerName == null) {
            return null;
        }
        Settings.Participant owner = settings.getSettings().participants().get(ownerName);
        if (owner != null && principal.canAccess(owner.id())) {
            return null;
        }
        return principal.isOperator()
                ? Problems.createParticipantNotFound(ownerName)
                : Problems.createOperatorRequired("participant=" + ownerName);
    }

    private Response.@Nullable Problem checkAccountOwner(Principal principal, Request.ForAccount request) {
        Account account = ledger.findAccount(request.account());
        if (account == null) {
            return new Response.Problem(ErrorCode.ACCOUNT_NOT_FOUND, describeAccount(request) + " does not exist");
        }
        if (!principal.canAccess(account.getParticipantId())) {
            return new Response.Problem(
                    ErrorCode.FORBIDDEN, describeAccount(request) + " belongs to another participant");
        }
        return null;
    }

    private static String describeAccount(Request.ForAccount request) {
        boolean namedPayer = request instanceof Request.CreateTransfer || request instanceof Request.FindTransfer;
        return (namedPayer ? "account payer=" : "account id=") + request.account();
    }

    private static @Nullable String getRestrictedOperation(Request request) {
        return switch (request) {
            case Request.Deposit _ -> "a deposit";
            case Request.Withdraw _ -> "a withdrawal";
            case Request.FindRefundPayer _ -> "finding the payer of a refund";
            case Request.CreateAccount create
            when create.openingBalance() > 0 -> "opening_balance=" + create.openingBalance();
            case Request.SettingsWrite _, Request.GetSettings _ -> "access to the settings";
            default -> null;
        };
    }
}
