package io.sagaledger.iso20022;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maps the platform's reasons and errors to ISO 20022's external code sets. The switches have no default, so a new constant needs a code. */
public final class ReasonCodes {
    public static final String INVALID_FORMAT = "FF01";
    public static final String INVALID_DEBTOR_ACCOUNT = "AC02";
    public static final String INVALID_CREDITOR_ACCOUNT = "AC03";
    public static final String ZERO_AMOUNT = "AM01";
    public static final String AMOUNT_NOT_ALLOWED = "AM02";
    public static final String CURRENCY_NOT_ALLOWED = "AM03";
    public static final String INVALID_CONTROL_SUM = "AM10";
    public static final String INVALID_AMOUNT = "AM12";
    public static final String INVALID_TRANSACTION_COUNT = "AM18";
    public static final String EXCESS_DECIMALS = "CH20";
    public static final String MISSING_ELEMENT = "CH21";
    public static final String INVALID_BIC = "RC01";
    public static final String UNSPECIFIED = "MS03";
    /** The reason is in the text. */
    public static final String NARRATIVE = "NARR";

    private ReasonCodes() {}

    /** Returns the reason for a pacs.002. Its text is the API's name of {@code reason}, because several reasons share a code. */
    public static StatusReason toStatusReason(Reason reason) {
        String code = switch (reason) {
            case INSUFFICIENT_FUNDS -> "AM04";
            case LIMIT_EXCEEDED -> "AM14";
            case PAYER_FROZEN -> "AC06";
            case PAYER_CLOSED -> "AC05";
            case PAYEE_NOT_FOUND -> INVALID_CREDITOR_ACCOUNT;
            case PAYEE_CLOSED -> "AC07";
            case CURRENCY_MISMATCH -> "AC11";
            case DECLINED, PAYEE_DECLINED, REJECTED -> "MS03";
            case EXPIRED -> "AB03";
            case REFUND_EXCEEDS_CAPTURED -> "AM09";
            case ISSUANCE_LIMIT_EXCEEDED -> "AM13";
            case PAYER_SUSPENDED -> "AG10";
            case PAYEE_SUSPENDED -> "AG11";
            case VOIDED -> "DS02";
            case GROUP_FAILED, CAPACITY_EXCEEDED -> "ED05";
            case LOST_IN_RECOVERY -> "AB04";
            case NET_DEBIT_CAP_EXCEEDED -> "AM23";
            case DUPLICATE_TRANSACTION -> "AM05";
        };
        return new StatusReason(code, toApiName(reason));
    }

    /** Returns the reason for a camt.029 about a recall that ended with {@code reason}. That message has a code set of its own. */
    public static StatusReason toRecallRejectionReason(Reason reason) {
        String code = switch (reason) {
            case EXPIRED -> "NOAS";
            case REFUND_EXCEEDS_CAPTURED -> "ARDT";
            case INSUFFICIENT_FUNDS -> "AM04";
            case PAYER_CLOSED, PAYEE_CLOSED -> "AC04";
            default -> "AGNT";
        };
        return new StatusReason(code, toApiName(reason));
    }

    /**
     * Returns the report for a request that got {@code error}. A temporary error or a missing debit gives {@code PENDING}: this attempt or an earlier one may have
     * settled, and a bank that reads {@code RJCT} releases the payer's funds.
     */
    public static StatusReport toStatusReport(PaymentReference payment, Response.Problem problem) {
        StatusReport report = Problems.mayHaveMovedMoney(problem)
                ? createPendingReport(payment, problem.code())
                : toStatusReport(payment, problem.code());
        String fieldCode = report.status() == PaymentStatus.REJECTED && problem.field() != null
                ? findFieldCode(problem.field())
                : null;
        String code = fieldCode != null
                ? fieldCode
                : Objects.requireNonNull(report.reason()).code();
        return new StatusReport(
                payment,
                report.status(),
                new StatusReason(code, problem.code().getApiName() + ": " + problem.detail()));
    }

    private static @Nullable String findFieldCode(String field) {
        return switch (field) {
            case "payer", "payer_alias", "payer_alias.value" -> INVALID_DEBTOR_ACCOUNT;
            case "payee", "payee_alias", "payee_alias.value" -> INVALID_CREDITOR_ACCOUNT;
            case "currency" -> CURRENCY_NOT_ALLOWED;
            case "amount" -> "AM09";
            case "CreDtTm" -> "DT01";
            case "bic" -> INVALID_BIC;
            default -> null;
        };
    }

    static StatusReport toStatusReport(PaymentReference payment, ErrorCode error) {
        return switch (error) {
            case UNAUTHORIZED,
                    OUTCOME_UNKNOWN,
                    OVERLOADED,
                    NO_QUORUM,
                    ARCHIVE_UNAVAILABLE,
                    QUOTA_EXCEEDED,
                    CAPACITY_EXCEEDED -> createPendingReport(payment, error);
            case INVALID_REQUEST -> createRejection(payment, INVALID_FORMAT, error);
            case FORBIDDEN -> createRejection(payment, "AG01", error);
            case ACCOUNT_NOT_FOUND -> createRejection(payment, "AC01", error);
            case ALIAS_NOT_FOUND -> createRejection(payment, "AC02", error);
            case TRANSFER_NOT_FOUND -> createRejection(payment, "AG09", error);
            case PARTICIPANT_NOT_FOUND -> createRejection(payment, INVALID_BIC, error);
            case IDEMPOTENCY_KEY_REUSED -> createRejection(payment, "AM05", error);
            case DEADLINE_PASSED -> createRejection(payment, "AB03", error);
            case INSUFFICIENT_FUNDS -> createRejection(payment, "AM04", error);
            case INVALID_STATE,
                    RECALL_EXISTS,
                    CONFLICT,
                    STALE_EPOCH,
                    PRECONDITION_FAILED,
                    CAP_NOT_FOUND,
                    NET_DEBIT_CAP_EXCEEDED,
                    TOKEN_NOT_FOUND,
                    WINDOW_NOT_FOUND,
                    ACCOUNT_EXISTS,
                    ALIAS_EXISTS,
                    CURSOR_EXPIRED -> createRejection(payment, "MS03", error);
        };
    }

    private static StatusReport createPendingReport(PaymentReference payment, ErrorCode error) {
        return new StatusReport(payment, PaymentStatus.PENDING, new StatusReason("ED06", error.getApiName()));
    }

    private static StatusReport createRejection(PaymentReference payment, String code, ErrorCode error) {
        return new StatusReport(payment, PaymentStatus.REJECTED, new StatusReason(code, error.getApiName()));
    }

    private static String toApiName(Reason reason) {
        return reason.name().toLowerCase(Locale.ROOT);
    }
}
