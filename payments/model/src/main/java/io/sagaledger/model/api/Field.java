package io.sagaledger.model.api;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The inputs of all operations. A field has the same name in a body, a batch line, a path and a query. */
public enum Field {
    OP,
    ID,
    IDS,
    KEY,
    PAYER,
    PAYEE,
    AMOUNT,
    TIMEOUT_MS,
    REFERENCE,
    METADATA,
    REASON_CODE,
    VOIDABLE,
    INCLUDE,
    WAIT,
    CONSISTENCY,
    CURRENCY,
    PARTICIPANT,
    OPENING_BALANCE,
    LIMITS,
    PER_TRANSFER(LIMITS, "per_transfer"),
    DAILY(LIMITS, "daily"),
    QUOTAS,
    QUOTA_ACCOUNTS(QUOTAS, "accounts"),
    QUOTA_OPEN_SAGAS(QUOTAS, "open_sagas"),
    QUOTA_ALIASES(QUOTAS, "aliases"),
    PAYER_ALIAS,
    PAYER_ALIAS_TYPE(PAYER_ALIAS, "type"),
    PAYER_ALIAS_VALUE(PAYER_ALIAS, "value"),
    PAYEE_ALIAS,
    PAYEE_ALIAS_TYPE(PAYEE_ALIAS, "type"),
    PAYEE_ALIAS_VALUE(PAYEE_ALIAS, "value"),
    VALUE,
    STATUS,
    IF_MATCH,
    ACCOUNT_ID_RANGES,
    LIMIT,
    CURSOR,
    APPROVED,
    EPOCH,
    DEEP,
    NAME,
    APPROVAL_URL,
    CREDIT_APPROVAL_URL,
    DELIVERY,
    APPROVES_DEBITS,
    APPROVES_CREDITS,
    MAX_STREAMS,
    BIC,
    MESSAGE_FORMAT,
    AVAILABLE,
    STREAM,
    SEQUENCE,
    TYPE,
    FIXED,
    BASIS_POINTS,
    STEPS,
    FOLLOW,
    PARTITION,
    PARTITION_COUNT,
    FROM,
    TO,
    SHARD,
    DETAILS,
    ACCOUNT,
    KEY_HOURS,
    LOCAL_HISTORY_HOURS,
    HISTORY_DAYS,
    ROLE,
    LEGS,
    WINDOW,
    TRANSACTION_ID,
    DEADLINE,
    ARCHIVE_URL;

    private static final Map<String, Field> BY_NAME =
            Arrays.stream(values()).collect(Collectors.toMap(Field::getName, field -> field));

    static {
        if (values().length > FieldSet.MAX_FIELD_COUNT) {
            throw new IllegalStateException("fieldCount=%d exceeds the %d bits of a FieldSet"
                    .formatted(values().length, FieldSet.MAX_FIELD_COUNT));
        }
    }

    private final String externalName;
    private final @Nullable Field parent;

    Field() {
        this.externalName = name().toLowerCase(Locale.ROOT);
        this.parent = null;
    }

    Field(Field parent, String memberName) {
        this.externalName = parent.externalName + "." + memberName;
        this.parent = parent;
    }

    /** Returns the object of which this field is a member, or null at the top level. */
    public @Nullable Field getParent() {
        return parent;
    }

    public boolean isObject() {
        return Arrays.stream(values()).anyMatch(field -> field.parent == this);
    }

    public String getName() {
        return externalName;
    }

    /** Returns this field's bit in {@link FieldSet#lowBits}, or 0. */
    public long getLowBit() {
        return ordinal() < Long.SIZE ? 1L << ordinal() : 0;
    }

    /** Returns this field's bit in {@link FieldSet#highBits}, or 0. */
    public long getHighBit() {
        return ordinal() < Long.SIZE ? 0 : 1L << (ordinal() - Long.SIZE);
    }

    public static @Nullable Field findByName(String name) {
        return BY_NAME.get(name);
    }
}
