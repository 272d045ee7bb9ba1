package io.sagaledger.model.api;

import io.sagaledger.model.Limits;
import io.sagaledger.model.Problems;
import io.sagaledger.model.TransferId;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Validates the kinds of value that several operations take. */
public final class FieldParsers {
    /** Any number of this many decimal digits fits in a long. */
    private static final int MAX_DIGITS = 18;

    private static final int CURRENCY_LENGTH = 3;
    private static final int MAX_NAME_LENGTH = 64;
    private static final int DEFAULT_PAGE_SIZE = 100;

    /** The length of a proprietary reason in ISO 20022. */
    private static final int MAX_REASON_CODE_LENGTH = 35;

    private FieldParsers() {}

    /** Returns the value of 1 to 18 ASCII digits, or -1 for any other text. */
    public static long parseDigits(String text) {
        boolean valid = !text.isEmpty()
                && text.length() <= MAX_DIGITS
                && matchesEveryCharacter(text, character -> character >= '0' && character <= '9');
        return valid ? Long.parseLong(text) : -1;
    }

    public static boolean parseConfirmed(RequestFields fields) {
        return !fields.isAlternativeSelected(Field.CONSISTENCY, "confirmed", "local");
    }

    /** Ids are opaque to clients, so a malformed id gets the same answer as an unknown one. */
    public static TransferId parseTransferId(RequestFields fields) {
        TransferId id = TransferId.parse(fields.getString(Field.ID));
        if (id == null || id.shard() >= fields.getShardCount()) {
            throw fields.createRefusal(Problems.TRANSFER_NOT_FOUND);
        }
        return id;
    }

    public static String parseCurrency(RequestFields fields) {
        String currency = fields.getString(Field.CURRENCY);
        if (currency.length() != CURRENCY_LENGTH
                || !matchesEveryCharacter(currency, character -> character >= 'A' && character <= 'Z')) {
            throw fields.createInvalidField(Field.CURRENCY, "must be three uppercase letters, such as EUR");
        }
        return currency;
    }

    public static @Nullable String parseOptionalReasonCode(RequestFields fields) {
        return fields.hasValue(Field.REASON_CODE)
                ? parseIdentifier(fields, Field.REASON_CODE, MAX_REASON_CODE_LENGTH)
                : null;
    }

    public static String parseParticipantName(RequestFields fields, Field field) {
        return parseIdentifier(fields, field, MAX_NAME_LENGTH);
    }

    private static String parseIdentifier(RequestFields fields, Field field, int maxLength) {
        String name = fields.getText(field, 1, maxLength);
        if (!matchesEveryCharacter(name, FieldParsers::isIdentifierCharacter)) {
            throw fields.createInvalidField(field, "must contain only ASCII letters, digits, '.', '_' and '-'");
        }
        return name;
    }

    private static boolean isIdentifierCharacter(int character) {
        return (character < 0x80 && Character.isLetterOrDigit(character)) || "._-".indexOf(character) >= 0;
    }

    public static boolean isReasonCode(String text) {
        return !text.isEmpty()
                && text.length() <= MAX_REASON_CODE_LENGTH
                && matchesEveryCharacter(text, FieldParsers::isIdentifierCharacter);
    }

    public static @Nullable String parseOptionalParticipant(RequestFields fields) {
        return fields.hasValue(Field.PARTICIPANT) ? parseParticipantName(fields, Field.PARTICIPANT) : null;
    }

    public static @Nullable Limits parseOptionalLimits(RequestFields fields) {
        if (!fields.hasObject(Field.LIMITS)) {
            return null;
        }
        return new Limits(
                fields.getIntegerOrDefault(Field.PER_TRANSFER, 1, RequestFields.MAX_INTEGER, Limits.UNLIMITED),
                fields.getIntegerOrDefault(Field.DAILY, 1, RequestFields.MAX_INTEGER, Limits.UNLIMITED));
    }

    public static int parsePageSize(RequestFields fields, int maxPageSize) {
        return (int) fields.getIntegerOrDefault(Field.LIMIT, 1, maxPageSize, DEFAULT_PAGE_SIZE);
    }

    /** Returns 0 for the first page. */
    public static long parsePageCursor(RequestFields fields) {
        long cursor = fields.hasValue(Field.CURSOR) ? parseDigits(fields.getString(Field.CURSOR)) : 0;
        if (cursor < 0) {
            throw fields.createInvalidField(Field.CURSOR, "must be the next_cursor of a previous page");
        }
        return cursor;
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
