package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Tokens;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Field;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.Principal;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Validates the fields of an operation and builds its {@link Request}. */
final class RequestFactory {
    private static final int MAX_REFERENCE_LENGTH = 255;
    private static final int MAX_URL_LENGTH = 2_048;
    private static final int MAX_PORT = 65_535;
    private static final long DEFAULT_TRANSFER_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_TRANSFER_TIMEOUT_MILLIS = 25_000;
    private static final long MAX_HOLD_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(90);
    private static final int DEFAULT_ENTRY_COUNT = 100;
    private static final int MAX_ENTRY_COUNT = 1_000;
    private static final int MAX_ACCOUNT_COUNT = 1_000;
    private static final int MAX_BASIS_POINTS = 10_000;
    private static final int CURRENCY_LENGTH = 3;
    private static final int MAX_NAME_LENGTH = 64;

    private RequestFactory() {}

    static Request createTransfer(Fields fields, boolean hold) {
        long payer = fields.getPositiveInteger(Field.PAYER);
        long payee = fields.getPositiveInteger(Field.PAYEE);
        if (payer == payee) {
            throw Fields.createViolation(Field.PAYEE, "must differ from payer");
        }
        long amount = fields.getPositiveInteger(Field.AMOUNT);
        long timeoutMillis = hold
                ? fields.getInteger(Field.TIMEOUT_MS, 1, MAX_HOLD_TIMEOUT_MILLIS)
                : fields.getIntegerOrDefault(
                        Field.TIMEOUT_MS, 1, MAX_TRANSFER_TIMEOUT_MILLIS, DEFAULT_TRANSFER_TIMEOUT_MILLIS);
        String reference =
                fields.hasValue(Field.REFERENCE) ? fields.getText(Field.REFERENCE, 0, MAX_REFERENCE_LENGTH) : null;
        boolean waitForOutcome = !fields.isAlternativeSelected(Field.WAIT, "terminal", "accepted");
        return new Request.CreateTransfer(
                payer, getKey(fields), payee, amount, timeoutMillis, reference, hold, waitForOutcome);
    }

    static Request createAccount(Fields fields, Principal principal) {
        long account = fields.getPositiveInteger(Field.ID);
        String currency = getCurrency(fields);
        String participant = fields.hasValue(Field.PARTICIPANT) ? getParticipantName(fields, Field.PARTICIPANT) : null;
        long openingBalance = fields.getIntegerOrDefault(Field.OPENING_BALANCE, 0, Fields.MAX_INTEGER, 0);
        if (openingBalance > 0 && !principal.isOperator()) {
            throw ApiException.of(ErrorCode.FORBIDDEN, "a positive opening_balance needs the operator token");
        }
        return new Request.CreateAccount(
                account,
                currency,
                participant,
                openingBalance,
                Objects.requireNonNullElse(getLimits(fields), Limits.NONE));
    }

    static Request updateAccount(Fields fields) {
        AccountStatus status = fields.hasValue(Field.STATUS) ? getAccountStatus(fields) : null;
        return new Request.UpdateAccount(fields.getPositiveInteger(Field.ID), status, getLimits(fields));
    }

    static Request depositFunds(Fields fields) {
        return new Request.Deposit(
                fields.getPositiveInteger(Field.ID), getKey(fields), fields.getPositiveInteger(Field.AMOUNT));
    }

    static Request withdrawFunds(Fields fields) {
        return new Request.Withdraw(
                fields.getPositiveInteger(Field.ID), getKey(fields), fields.getPositiveInteger(Field.AMOUNT));
    }

    static Request getAccount(Fields fields) {
        return new Request.GetAccount(fields.getPositiveInteger(Field.ID), isConfirmed(fields));
    }

    static Request findTransfer(Fields fields) {
        return new Request.FindTransfer(fields.getPositiveInteger(Field.PAYER), getKey(fields), isConfirmed(fields));
    }

    static Request.GetTransfer getTransfer(Fields fields, int shardCount) {
        boolean confirmed = isConfirmed(fields);
        return new Request.GetTransfer(getTransferId(fields, shardCount), confirmed);
    }

    static Request.AcceptHold acceptHold(Fields fields, int shardCount) {
        long amount = fields.getIntegerOrDefault(Field.AMOUNT, 1, Fields.MAX_INTEGER, 0);
        return new Request.AcceptHold(getTransferId(fields, shardCount), amount);
    }

    static Request.RejectHold rejectHold(Fields fields, int shardCount) {
        return new Request.RejectHold(getTransferId(fields, shardCount));
    }

    static Request.SubmitVerdict submitVerdict(Fields fields, int shardCount) {
        boolean approved = fields.getBoolean(Field.APPROVED);
        long epoch = fields.getInteger(Field.EPOCH, 0, Fields.MAX_INTEGER);
        return new Request.SubmitVerdict(getTransferId(fields, shardCount), approved, epoch);
    }

    static TransferAuthorizer.Refund createRefund(Fields fields, int shardCount) {
        return new TransferAuthorizer.Refund(
                getKey(fields), fields.getPositiveInteger(Field.AMOUNT), getTransferId(fields, shardCount));
    }

    static Request listEntries(Fields fields) {
        int limit = (int) fields.getIntegerOrDefault(Field.LIMIT, 1, MAX_ENTRY_COUNT, DEFAULT_ENTRY_COUNT);
        long cursor = fields.hasValue(Field.CURSOR) ? Fields.parseDigits(fields.getString(Field.CURSOR)) : 0;
        if (cursor < 0) {
            throw Fields.createViolation(Field.CURSOR, "must be the next_cursor of a previous page");
        }
        return new Request.ListEntries(fields.getPositiveInteger(Field.ID), limit, cursor, isConfirmed(fields));
    }

    static Request getAccounts(Fields fields) {
        // A cut is always confirmed, which also satisfies consistency=local.
        var _ = isConfirmed(fields);
        long[] accounts = Arrays.stream(fields.getString(Field.IDS).split(",", -1))
                .mapToLong(Fields::parseDigits)
                .toArray();
        if (accounts.length > MAX_ACCOUNT_COUNT
                || Arrays.stream(accounts).anyMatch(id -> id < 1 || id > Fields.MAX_INTEGER)) {
            throw Fields.createViolation(
                    Field.IDS, "must be 1 to " + MAX_ACCOUNT_COUNT + " account ids separated by commas");
        }
        return new Request.GetAccounts(Arrays.stream(accounts).distinct().toArray());
    }

    static Request getAudit(Fields fields) {
        return new Request.GetAudit(fields.getBooleanOrDefault(Field.DEEP, false));
    }

    static Request.PutParticipant putParticipant(Fields fields) {
        String approvalUrl =
                fields.hasValue(Field.APPROVAL_URL) ? fields.getText(Field.APPROVAL_URL, 1, MAX_URL_LENGTH) : null;
        if (approvalUrl != null && !isHttpUrl(approvalUrl)) {
            throw Fields.createViolation(
                    Field.APPROVAL_URL, "must be an http or https URL with a host and without credentials");
        }
        return new Request.PutParticipant(getParticipantName(fields, Field.NAME), approvalUrl, Tokens.generateSecret());
    }

    static Request.RevokeToken revokeToken(Fields fields) {
        return new Request.RevokeToken(
                getParticipantName(fields, Field.NAME), (int) fields.getInteger(Field.ID, 1, Integer.MAX_VALUE));
    }

    static Request.PutFee putFee(Fields fields) {
        long fixed = fields.getInteger(Field.FIXED, 0, Fields.MAX_INTEGER);
        int basisPoints = (int) fields.getInteger(Field.BASIS_POINTS, 0, MAX_BASIS_POINTS);
        return new Request.PutFee(getCurrency(fields), new Settings.FeeSchedule(fixed, basisPoints));
    }

    static Request getSettings(Fields fields) {
        return new Request.GetSettings(isConfirmed(fields));
    }

    static String getParticipantName(Fields fields, Field field) {
        String name = fields.getText(field, 1, MAX_NAME_LENGTH);
        if (!matchesEveryCharacter(
                name,
                character ->
                        (character < 0x80 && Character.isLetterOrDigit(character)) || "._-".indexOf(character) >= 0)) {
            throw Fields.createViolation(field, "must contain only ASCII letters, digits, '.', '_' and '-'");
        }
        return name;
    }

    private static boolean isConfirmed(Fields fields) {
        return !fields.isAlternativeSelected(Field.CONSISTENCY, "confirmed", "local");
    }

    private static String getKey(Fields fields) {
        return fields.getText(Field.KEY, 1, Operation.MAX_KEY_LENGTH);
    }

    /** Ids are opaque to clients, so a malformed id gets the same answer as an unknown one. */
    private static TransferId getTransferId(Fields fields, int shardCount) {
        TransferId id = TransferId.parse(fields.getString(Field.ID));
        if (id == null || id.shard() >= shardCount) {
            throw ApiException.of(TransferAuthorizer.TRANSFER_NOT_FOUND);
        }
        return id;
    }

    private static String getCurrency(Fields fields) {
        String currency = fields.getString(Field.CURRENCY);
        if (currency.length() != CURRENCY_LENGTH
                || !matchesEveryCharacter(currency, character -> character >= 'A' && character <= 'Z')) {
            throw Fields.createViolation(Field.CURRENCY, "must be three uppercase letters, such as EUR");
        }
        return currency;
    }

    private static AccountStatus getAccountStatus(Fields fields) {
        return switch (fields.getString(Field.STATUS)) {
            case "open" -> AccountStatus.OPEN;
            case "frozen" -> AccountStatus.FROZEN;
            case "closed" -> AccountStatus.CLOSED;
            default -> throw Fields.createViolation(Field.STATUS, "must be open, frozen or closed");
        };
    }

    private static @Nullable Limits getLimits(Fields fields) {
        if (!fields.hasObject(Field.LIMITS)) {
            return null;
        }
        return new Limits(
                fields.getIntegerOrDefault(Field.PER_TRANSFER, 1, Fields.MAX_INTEGER, Limits.UNLIMITED),
                fields.getIntegerOrDefault(Field.DAILY, 1, Fields.MAX_INTEGER, Limits.UNLIMITED));
    }

    private static boolean isHttpUrl(String text) {
        try {
            URI uri = new URI(text);
            boolean http = "http".equals(uri.getScheme()) || "https".equals(uri.getScheme());
            return http && uri.getHost() != null && uri.getUserInfo() == null && uri.getPort() <= MAX_PORT;
        } catch (URISyntaxException exception) {
            return false;
        }
    }

    private static boolean matchesEveryCharacter(String text, IntPredicate predicate) {
        for (int index = 0; index < text.length(); index++) {
            if (!predicate.test(text.charAt(index))) {
                return false;
            }
        }
        return true;
    }
}
