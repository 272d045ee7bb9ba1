package io.sagaledger.ledger;

import io.sagaledger.codec.Row;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import org.jspecify.annotations.Nullable;

/**
 * A short-lived view of one 56-byte account row, valid until the ledger creates an account or takes a snapshot. Every
 * movement of money also updates the running totals of the currency.
 */
public final class Account {
    static final int COLUMN_COUNT = 7;

    // Each has 56 bits of an amount, and above them one byte of the update count. The profile has the other bits of
    // both.
    private static final int BALANCE = 1;
    private static final int HELD = 2;
    /** The day of {@code DAILY_USAGE} above {@code SEQUENCE_BITS} bits of entry sequence. */
    private static final int DAY_AND_SEQUENCE = 3;

    private static final int DAILY_USAGE = 4;
    private static final int LAST_ENTRY_OFFSET = 5;
    /** From the low bits: profile index, status, operator lock, {@link CreationTerms} handle. */
    private static final int ATTRIBUTES = 6;

    private static final int AMOUNT_BITS = Long.SIZE - Byte.SIZE;
    private static final long AMOUNT_MASK = (1L << AMOUNT_BITS) - 1;
    private static final int SEQUENCE_BITS = 46;
    private static final long SEQUENCE_MASK = (1L << SEQUENCE_BITS) - 1;
    private static final long DAY_MASK = -1L >>> SEQUENCE_BITS;
    private static final int STATUS_SHIFT = 27;
    private static final long PROFILE_MASK = (1L << STATUS_SHIFT) - 1;
    private static final long STATUS_MASK = 3L << STATUS_SHIFT;
    private static final long OPERATOR_LOCK = 1L << 29;
    private static final int TERMS_SHIFT = 30;

    private static final long MILLIS_PER_DAY = 86_400_000;
    /** Usage saturates here, far above any limit, because an unlimited account can turn over any sum in a day. */
    private static final long MAX_DAILY_USAGE = 1L << 62;

    private final Row row;
    private final ProfilePool profiles;
    private AccountProfile profile;

    Account(Row row, ProfilePool profiles) {
        this.row = row;
        this.profiles = profiles;
        profile = profiles.get(getProfileIndex(row));
    }

    static Account initializeRow(Row row, ProfilePool profiles, AccountProfile profile, long termsHandle) {
        row.set(ATTRIBUTES, (termsHandle << TERMS_SHIFT) | profiles.acquireIndex(profile));
        return new Account(row, profiles);
    }

    static int getProfileIndex(Row row) {
        return (int) (row.get(ATTRIBUTES) & PROFILE_MASK);
    }

    public long getId() {
        return row.get(RowMap.KEY_COLUMN);
    }

    public String getCurrency() {
        return profile.currency().code;
    }

    /** Returns the currency in the form of {@link CurrencyCodes}. */
    public long getCurrencyNumber() {
        return profile.currency().number;
    }

    public int getParticipantId() {
        return profile.participantId();
    }

    /** Returns the available balance, which excludes the held amount. */
    public long getBalance() {
        return getBalance(row, readProfile());
    }

    static long getBalance(Row row, AccountProfile profile) {
        return ((long) profile.balanceHighBits() << AMOUNT_BITS) | (row.get(BALANCE) & AMOUNT_MASK);
    }

    static long getHeld(Row row, AccountProfile profile) {
        return ((long) profile.heldHighBits() << AMOUNT_BITS) | (row.get(HELD) & AMOUNT_MASK);
    }

    public long getHeld() {
        return getHeld(row, readProfile());
    }

    /** A movement through another view of the row can have replaced {@code profile}. */
    private AccountProfile readProfile() {
        return profiles.get(getProfileIndex(row));
    }

    /** Returns whether {@code row}, from a snapshot without update counts, has an amount above {@code AMOUNT_BITS} bits. */
    static boolean hasWideAmount(Row row) {
        return (row.get(BALANCE) | row.get(HELD)) >>> AMOUNT_BITS != 0;
    }

    /** Moves the high bits of a {@link #hasWideAmount wide amount} to the profile. */
    void convertWideAmounts() {
        setProfile(profile.withAmountHighBits(
                (int) (row.get(BALANCE) >>> AMOUNT_BITS), (int) (row.get(HELD) >>> AMOUNT_BITS)));
        row.set(BALANCE, row.get(BALANCE) & AMOUNT_MASK);
        row.set(HELD, row.get(HELD) & AMOUNT_MASK);
    }

    /** Returns the sequence of the last entry, or 0. */
    public long getSequence() {
        return row.get(DAY_AND_SEQUENCE) & SEQUENCE_MASK;
    }

    /** Returns the history offset of the last entry, or 0. */
    public long getLastEntryOffset() {
        return row.get(LAST_ENTRY_OFFSET);
    }

    /** Returns the stricter of the operator's and the participant's status. */
    public AccountStatus getStatus() {
        return AccountStatus.selectStricter(getRowStatus(), profile.lockedParticipantStatus());
    }

    /** Returns the operator's status if {@link #isLockedByOperator}, and otherwise the participant's. */
    private AccountStatus getRowStatus() {
        return AccountStatus.CODES.get((int) ((row.get(ATTRIBUTES) & STATUS_MASK) >>> STATUS_SHIFT));
    }

    /** Returns whether the operator froze or closed the account. */
    public boolean isLockedByOperator() {
        return (row.get(ATTRIBUTES) & OPERATOR_LOCK) != 0;
    }

    long getTermsHandle() {
        return row.get(ATTRIBUTES) >>> TERMS_SHIFT;
    }

    public AccountControls getOperatorControls() {
        return new AccountControls(
                isLockedByOperator() ? getRowStatus() : AccountStatus.OPEN, profile.operatorLimits());
    }

    public AccountControls getParticipantControls() {
        return new AccountControls(
                isLockedByOperator() ? profile.lockedParticipantStatus() : getRowStatus(), profile.participantLimits());
    }

    public void setControls(AccountControls operator, AccountControls participant) {
        boolean locked = operator.status() != AccountStatus.OPEN;
        long statusBits = (long) (locked ? operator : participant).status().getCode() << STATUS_SHIFT;
        setAttributes(STATUS_MASK | OPERATOR_LOCK, statusBits | (locked ? OPERATOR_LOCK : 0));
        setProfile(new AccountProfile(
                profile.currency(),
                profile.participantId(),
                operator.limits(),
                participant.limits(),
                locked ? participant.status() : AccountStatus.OPEN,
                profile.updateCountHighBits(),
                readProfile().balanceHighBits(),
                readProfile().heldHighBits()));
    }

    /** Returns 1 plus the number of updates. A movement of money is no update. */
    public long getVersion() {
        return 1
                + ((profile.updateCountHighBits() << Short.SIZE)
                        | ((row.get(HELD) >>> AMOUNT_BITS) << Byte.SIZE)
                        | (row.get(BALANCE) >>> AMOUNT_BITS));
    }

    public void incrementVersion() {
        long updateCount = getVersion();
        row.set(BALANCE, (updateCount << AMOUNT_BITS) | (getBalance() & AMOUNT_MASK));
        row.set(HELD, ((updateCount >>> Byte.SIZE) << AMOUNT_BITS) | (getHeld() & AMOUNT_MASK));
        setProfile(readProfile().withUpdateCountHighBits(updateCount >>> Short.SIZE));
    }

    private void setProfile(AccountProfile newProfile) {
        profiles.releaseIndex(getProfileIndex(row));
        profile = newProfile;
        setAttributes(PROFILE_MASK, profiles.acquireIndex(profile));
    }

    /** Increments the sequence for the entry at {@code historyOffset}. */
    public void linkEntry(long historyOffset) {
        row.add(DAY_AND_SEQUENCE, 1);
        row.set(LAST_ENTRY_OFFSET, historyOffset);
    }

    /** Returns why {@code amount} cannot be debited, or null if it can. */
    public @Nullable Reason checkDebit(long amount, boolean ignoreFreeze) {
        if (getStatus() == AccountStatus.CLOSED) {
            return Reason.PAYER_CLOSED;
        }
        if (getStatus() == AccountStatus.FROZEN && !ignoreFreeze) {
            return Reason.PAYER_FROZEN;
        }
        return amount > getBalance() ? Reason.INSUFFICIENT_FUNDS : null;
    }

    /** Returns why an amount in {@code currencyNumber} cannot be credited, or null if it can. */
    public @Nullable Reason checkCredit(long currencyNumber) {
        if (getStatus() == AccountStatus.CLOSED) {
            return Reason.PAYEE_CLOSED;
        }
        return getCurrencyNumber() == currencyNumber ? null : Reason.CURRENCY_MISMATCH;
    }

    /** Returns whether the row can store {@code amount} more as held. Money that returns before its transfer settles counts once per transfer. */
    public boolean hasHeldCapacity(long amount) {
        return amount <= AMOUNT_MASK - getHeld();
    }

    /** Returns whether the row can store {@code amount} more as balance. Only forced recoveries let a balance exceed the total issued. */
    public boolean hasBalanceCapacity(long amount) {
        return amount <= AMOUNT_MASK - getBalance();
    }

    public boolean exceedsLimits(long amount, long timeMillis) {
        long dailyUsage = getDailyUsage(timeMillis);
        return !profile.operatorLimits().permitsDebit(amount, dailyUsage)
                || !profile.participantLimits().permitsDebit(amount, dailyUsage);
    }

    public void addDailyUsage(long amount, long timeMillis) {
        row.set(DAILY_USAGE, Math.min(MAX_DAILY_USAGE, getDailyUsage(timeMillis) + amount));
        row.set(DAY_AND_SEQUENCE, (toDay(timeMillis) << SEQUENCE_BITS) | getSequence());
    }

    /** Undoes usage that was added at {@code addedAtMillis}, unless a later day has replaced it. */
    public void restoreDailyUsage(long amount, long addedAtMillis) {
        row.add(DAILY_USAGE, -Math.min(amount, getDailyUsage(addedAtMillis)));
    }

    public void depositFunds(long amount) {
        addBalance(amount);
        profile.currency().issued += amount;
    }

    public void withdrawFunds(long amount) {
        addBalance(-amount);
        profile.currency().issued -= amount;
    }

    public void holdFunds(long amount) {
        addBalance(-amount);
        addHeld(amount);
    }

    public void releaseHold(long amount) {
        addHeld(-amount);
        addBalance(amount);
    }

    public void creditFunds(long amount) {
        addBalance(amount);
    }

    /** Closes a hold of {@code creditedAmount + fee}, and moves {@code fee} to the shard's fee account. */
    public void settleHold(long creditedAmount, long fee) {
        addHeld(-(creditedAmount + fee));
        profile.currency().feeAccountBalance += fee;
    }

    public Response.Account toResponse(Settings settings, long timeMillis) {
        Settings.Participant participant = settings.participantsById().get(getParticipantId());
        return new Response.Account(
                getId(),
                getCurrency(),
                getParticipantId(),
                getBalance(),
                getHeld(),
                getSequence(),
                getOperatorControls(),
                getParticipantControls(),
                participant == null ? null : participant.name(),
                getVersion(),
                getDailyUsage(timeMillis));
    }

    private void addBalance(long delta) {
        addAmount(BALANCE, delta);
        profile.currency().balances += delta;
    }

    private void addHeld(long delta) {
        addAmount(HELD, delta);
        profile.currency().held += delta;
    }

    private void addAmount(int column, long delta) {
        if (((row.get(column) & AMOUNT_MASK) + delta) >>> AMOUNT_BITS == 0) {
            row.add(column, delta);
            return;
        }
        // A release cannot be refused, and the logs of levels 1 and 2 have amounts of 63 bits.
        long balance = getBalance() + (column == BALANCE ? delta : 0);
        long held = getHeld() + (column == HELD ? delta : 0);
        if (balance < 0 || held < 0) {
            throw new IllegalStateException(
                    "delta=%d makes column=%d negative or too large in account id=%d with balance=%d and held=%d"
                            .formatted(delta, column, getId(), getBalance(), getHeld()));
        }
        row.set(column, (row.get(column) & ~AMOUNT_MASK) | ((row.get(column) + delta) & AMOUNT_MASK));
        setProfile(readProfile().withAmountHighBits((int) (balance >>> AMOUNT_BITS), (int) (held >>> AMOUNT_BITS)));
    }

    private long getDailyUsage(long timeMillis) {
        return (row.get(DAY_AND_SEQUENCE) >>> SEQUENCE_BITS) == toDay(timeMillis) ? row.get(DAILY_USAGE) : 0;
    }

    private void setAttributes(long mask, long bits) {
        row.set(ATTRIBUTES, (row.get(ATTRIBUTES) & ~mask) | bits);
    }

    private static long toDay(long timeMillis) {
        return (timeMillis / MILLIS_PER_DAY) & DAY_MASK;
    }
}
