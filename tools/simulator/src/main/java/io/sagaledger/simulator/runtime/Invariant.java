package io.sagaledger.simulator.runtime;

import org.jspecify.annotations.Nullable;

/** The properties that the simulation checks. Those with a number are the product's promises. */
public enum Invariant {
    P1_DURABILITY,
    P2_ONE_OUTCOME,
    P3_EFFECT_AT_MOST_ONCE,
    P4_HOLD_DEADLINE,
    P5_CONSERVATION,
    P6_CONFIRMED_READ,
    P7_LEASE,
    P8_IDEMPOTENCY,
    P9_ENTRY_ORDER,
    P13_WINDOWS,
    P15_ALIASES,
    P16_TRANSACTION_IDS,
    P17_RECALLS,
    ONE_ENTRY_PER_INDEX,
    SYNCED_BEFORE_COMMIT,
    EQUAL_STATE_HASHES,
    ONE_LEADER_PER_TERM,
    LOG_TIME,
    EPOCH_FENCING,
    GROUP_ATOMICITY,
    NET_DEBIT_CAP,
    OUTCOME_NOTICE,
    REFUSAL_HAS_NO_EFFECT,
    ANSWERED_EXACTLY_ONCE,
    SETTINGS_ENFORCED,
    VISIBILITY,
    AUTHORIZATION,
    VALID_RESPONSE,
    DISK_VERDICT,
    FEATURE_LEVEL,
    LIVENESS,
    WORKLOAD_COVERAGE;

    /** Throws unless {@code condition} holds. {@code template} has one {@code %s} for each of {@code values}. */
    public void checkCondition(boolean condition, String template, @Nullable Object... values) {
        if (!condition) {
            throw createViolation(template, values);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of its library.
    public InvariantViolationException createViolation(String template, @Nullable Object... values) {
        return new InvariantViolationException(this + ": " + template.formatted(values));
    }
}
