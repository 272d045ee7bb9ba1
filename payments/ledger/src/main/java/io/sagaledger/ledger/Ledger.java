package io.sagaledger.ledger;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.procedures.IntIntProcedure;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The accounts, fee accounts and running totals of one shard. */
public final class Ledger {
    /** Selects the accounts of all participants and of the operator. */
    public static final int ALL_PARTICIPANTS = -1;

    private static final int MAX_SCANNED_ROW_COUNT = 32 * ParticipantBlocks.ROWS_PER_BLOCK;

    private final ProfilePool profiles = new ProfilePool();
    private final CreationTerms creationTerms = new CreationTerms();
    private final PositionTable positions = new PositionTable();
    private final List<CurrencyTotals> currencies = new ArrayList<>();
    private final Map<String, CurrencyTotals> currenciesByCode = new HashMap<>();
    private final ParticipantBlocks blocks = new ParticipantBlocks();

    /** After {@link #sortAccounts} a row has the same index on every replica, because rows are only appended. */
    private final RowMap accounts = new RowMap(Account.COLUMN_COUNT);

    /** What a snapshot stores of the controls in an account profile. */
    public enum ProfileFormat {
        /** The limits that apply, which count as the operator's. */
        LIMITS,
        /** The limits that apply, and the operator's. Those that differ count as the participant's. */
        LIMITS_AND_CEILING,
        /** Both parties' controls. Only this format, that of level 3, also has the positions. */
        SEPARATE_CONTROLS
    }

    public int getAccountCount() {
        return accounts.size();
    }

    public long getAccountCount(int participantId) {
        return profiles.getAccountCount(participantId);
    }

    /** Passes the id of each participant that has accounts, and their number, to {@code action}. */
    public void forEachAccountCount(IntIntProcedure action) {
        profiles.forEachAccountCount(action);
    }

    /** Returns the highest number so far of distinct combinations of currency, participant and limits. */
    public int getProfileCount() {
        return profiles.getProfileCount();
    }

    public long getProfileCount(int participantId) {
        return profiles.getProfileCount(participantId);
    }

    public int getCreationTermsCount() {
        return creationTerms.size();
    }

    public int getCurrencyCount() {
        return currencies.size();
    }

    /** Returns the totals of the payments that this shard has settled. From level 5, they omit the windows that are not sealed. */
    public PositionTable getSealedPositions() {
        return positions;
    }

    public @Nullable Account findAccount(long id) {
        Row row = accounts.findRow(id);
        return row == null ? null : new Account(row, profiles);
    }

    /** Returns the number of rows before that of the account {@code id}, or -1. A new account gets the last row. */
    public int findAccountIndex(long id) {
        return accounts.findRowIndex(id);
    }

    /** See {@link RowMap#prefetchRows}. */
    public long prefetchAccounts(LongArrayList ids) {
        return accounts.prefetchRows(ids);
    }

    /** Returns an account that is known to exist. Accounts are never deleted. */
    public Account getAccount(long id) {
        Row row = accounts.findRow(id);
        if (row == null) {
            throw new IllegalStateException("account id=%d does not exist".formatted(id));
        }
        return new Account(row, profiles);
    }

    /** Creates an open, empty account with an unused {@code id}. The caller deposits {@code openingBalance}. */
    public Account createAccount(
            long id, String currency, int participantId, Limits limits, boolean limitsByOperator, long openingBalance) {
        AccountProfile profile = new AccountProfile(
                getTotals(currency),
                participantId,
                limitsByOperator ? limits : Limits.NONE,
                limitsByOperator ? Limits.NONE : limits,
                AccountStatus.OPEN,
                0);
        blocks.addRow(participantId, accounts.size());

        return Account.initializeRow(
                accounts.findOrInsert(id), profiles, profile, creationTerms.createHandle(openingBalance, limits));
    }

    /**
     * Passes up to {@code limit} accounts of {@code participantId} from the row {@code firstIndex} to {@code action}. It scans a bounded
     * number of rows, and returns the index at which to continue, or -1 at the end.
     */
    public int scanAccounts(int participantId, int firstIndex, int limit, ObjIntConsumer<Account> action) {
        boolean all = participantId == ALL_PARTICIPANTS;
        int remainingCount = limit;
        int index = firstIndex;
        for (int scannedCount = 0; ; scannedCount++, index++) {
            if (!all && index % ParticipantBlocks.ROWS_PER_BLOCK == 0) {
                index = blocks.findBlockStart(participantId, index);
            }
            if (index < 0 || index >= accounts.size()) {
                return -1;
            }
            Row row = accounts.peekRow(index);
            boolean matches = all || getParticipantId(row) == participantId;
            if (scannedCount == MAX_SCANNED_ROW_COUNT || (matches && remainingCount == 0)) {
                return index;
            }
            if (matches) {
                action.accept(new Account(row, profiles), index);
                remainingCount--;
            }
        }
    }

    /** Orders the rows by account id. A snapshot of level 1 or 2 has them in an order that differs between replicas. */
    public void sortAccounts() {
        accounts.sortRows();
        indexBlocks();
    }

    private void indexBlocks() {
        blocks.clear();
        for (int start = 0; start < accounts.size(); start += ParticipantBlocks.ROWS_PER_BLOCK) {
            indexBlock(start, Math.min(accounts.size(), start + ParticipantBlocks.ROWS_PER_BLOCK));
        }
    }

    private void indexBlock(int startIndex, int endIndex) {
        int previousProfileIndex = -1;
        for (int index = startIndex; index < endIndex; index++) {
            int profileIndex = Account.getProfileIndex(accounts.peekRow(index));
            if (profileIndex != previousProfileIndex) {
                blocks.addRow(profiles.get(profileIndex).participantId(), index);
                previousProfileIndex = profileIndex;
            }
        }
    }

    private int getParticipantId(Row row) {
        return profiles.get(Account.getProfileIndex(row)).participantId();
    }

    /** Returns the heap of the index of accounts by participant. It is equal on all replicas after {@link #sortAccounts}. */
    public long getParticipantIndexBytes() {
        return blocks.getByteCount();
    }

    public boolean wasCreatedWith(Account account, long openingBalance, Limits limits) {
        return creationTerms.matchesHandle(account.getTermsHandle(), openingBalance, limits);
    }

    public String getCurrencyCode(int index) {
        return currencies.get(index).code;
    }

    /** Returns this shard's part of the total issued, which can be negative. */
    public long getIssuedAmount(String currency) {
        CurrencyTotals totals = currenciesByCode.get(currency);
        return totals == null ? 0 : totals.issued;
    }

    public long getAccruedFees(String currency) {
        CurrencyTotals totals = currenciesByCode.get(currency);
        return totals == null ? 0 : totals.feeAccountBalance;
    }

    /** Empties the fee account of {@code currency}, and returns what it held. */
    public long withdrawAccruedFees(String currency) {
        long amount = getAccruedFees(currency);
        if (amount > 0) {
            getTotals(currency).feeAccountBalance = 0;
        }
        return amount;
    }

    /** Adds fees that another shard withdrew and that no sweep delivered. */
    public void restoreAccruedFees(String currency, long amount) {
        getTotals(currency).feeAccountBalance += amount;
    }

    /** Removes from the total issued a {@code missingAmount} that a recovery removed from the balances. It may be negative. */
    public void writeOffIssued(String currency, long missingAmount) {
        getTotals(currency).issued -= missingAmount;
    }

    /** Returns the running totals by currency. */
    public Map<String, Response.Audit.Totals> getAuditTotals() {
        Map<String, Response.Audit.Totals> totals = new TreeMap<>();
        currencies.forEach(currency -> totals.put(currency.code, currency.toAuditTotals()));
        return totals;
    }

    public DeepAudit captureDeepAudit() {

        return new DeepAudit(currencies, profiles.copyProfiles(), accounts);
    }

    public SnapshotPart takeSnapshot() {

        long[] positionRows = positions.copyRows();
        return SnapshotPart.concatenateParts(
                SnapshotPart.encodeItem(this::writeCurrencies),
                profiles.takeSnapshot(),
                creationTerms.takeSnapshot(),
                accounts.takeSnapshot(),
                chunks -> {
                    ByteWriter writer = new ByteWriter();
                    writer.writeVarLongs(positionRows);
                    chunks.writeLargeItem(writer);
                });
    }

    /** Loads a snapshot into this empty ledger. */
    public void restore(ChunkReader chunks, ProfileFormat profileFormat) {
        ByteReader reader = chunks.beginItem();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            getTotals(reader.readString()).readAmounts(reader);
        }
        profiles.restore(chunks, currencies, profileFormat);
        creationTerms.restore(chunks);
        accounts.restore(chunks);
        indexBlocks();
        if (profileFormat == ProfileFormat.SEPARATE_CONTROLS) {
            positions.addRows(chunks.readLargeItem().readVarLongs());
        } else {
            convertWideAmounts();
        }
    }

    private void convertWideAmounts() {
        for (int index = 0; index < accounts.size(); index++) {
            Row row = accounts.peekRow(index);
            if (Account.hasWideAmount(row)) {
                getAccount(row.get(RowMap.KEY_COLUMN)).convertWideAmounts();
            }
        }
    }

    private void writeCurrencies(ByteWriter writer) {
        writer.writeVarLong(currencies.size());
        for (CurrencyTotals currency : currencies) {
            writer.writeString(currency.code);
            currency.writeAmounts(writer);
        }
    }

    private CurrencyTotals getTotals(String code) {
        CurrencyTotals totals = currenciesByCode.get(code);
        if (totals == null) {
            totals = new CurrencyTotals(currencies.size(), code);
            currencies.add(totals);
            currenciesByCode.put(code, totals);
        }
        return totals;
    }
}
