package io.sagaledger.engine.table;

import com.carrotsearch.hppc.LongIntHashMap;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowField;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.BlobTable;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.NoticeVisitor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcomes of sagas that approval endpoints have not received yet. They are replicated, so a new owner delivers them. */
public final class OutcomeNotices {
    /** From here on no further saga asks the endpoint, so only those in flight can add notices. */
    public static final int MAX_COUNT_PER_ENDPOINT = 65_536;

    /** Like {@link #MAX_COUNT_PER_ENDPOINT}, for the notices' keys, references and metadata. */
    public static final int MAX_DETAIL_BYTES_PER_ENDPOINT = 8 << 20;

    /** Bounds the undelivered notices of one participant's recalls. */
    public static final int MAX_RECALL_BYTES_PER_REQUESTER = 8 << 20;

    /** From this multiple of the limits the share is smaller, which bounds the notices of an endpoint that stays offline. */
    private static final int LARGE_BACKLOG_FACTOR = 4;

    private static final int LARGE_BACKLOG_SHARE_DIVISOR = 8;

    /** The heap of a notice without its details. It is part of the feature level, because it decides which writes are refused. */
    private static final int ROW_BYTES = 96;

    private static final int MIN_COMPACTION_BYTES = 16 << 10;
    private static final int COMPACTION_DIVISOR = 4;

    /** Above every sequence. It separates the notice that a recall was opened from that of its outcome. */
    static final long RECALL_REQUEST_FLAG = 1L << 61;

    private static final RowLayout LAYOUT = new RowLayout();

    /** {@link ApprovalTask#getNoticeNumber}, negated for {@link ApprovalRole#PAYEE}. */
    private static final int KEY = LAYOUT.addColumn();

    private static final int KEY_HASH = LAYOUT.addColumn();
    private static final RowField PARTICIPANT = LAYOUT.addField(Integer.SIZE);

    /** The participant of the other side. It is 0 if unknown, and below feature level 5. */
    private static final RowField OTHER_PARTICIPANT = LAYOUT.addField(Integer.SIZE);

    private static final int PAYER = LAYOUT.addColumn();
    private static final int PAYEE = LAYOUT.addColumn();
    private static final int AMOUNT = LAYOUT.addColumn();
    private static final int DEADLINE = LAYOUT.addColumn();
    private static final int LEVEL_2_COLUMN_COUNT = LAYOUT.getColumnCount();

    /** This and the following fields are 0 in a notice of feature level 1 or 2. */
    private static final RowField DESCRIBED = LAYOUT.addField(1);

    private static final RowField KIND = LAYOUT.addField(Byte.SIZE);

    /** The code plus 1, or 0. */
    private static final RowField REASON = LAYOUT.addField(Byte.SIZE);

    private static final RowField DETAILS_HANDLE = LAYOUT.addField(Integer.SIZE);

    /** In a notice to a payee. It is 0 without a verdict, and below feature level 5. */
    private static final RowField VERDICT_MILLIS = LAYOUT.addField(15);

    private static final int CURRENCY = LAYOUT.addColumn();
    private static final int KEY_HIGH_BITS = LAYOUT.addColumn();
    private static final int KEY_LOW_BITS = LAYOUT.addColumn();

    private final MachineContext context;
    private final Ledger ledger;
    private final RowMap notices = new RowMap(LAYOUT.getColumnCount());
    private BlobTable details = new BlobTable();

    private final NoticeUsage usage = new NoticeUsage();

    /** By requester. These count against no endpoint, so that another participant's recalls cannot stop its payments. */
    private final UsageCounter recallBytes = new UsageCounter();

    /** By the pair of the requester and the participant that decides. */
    private final LongIntHashMap recallNoticeCounts = new LongIntHashMap();

    public OutcomeNotices(MachineContext context, Ledger ledger) {
        this.context = context;
        this.ledger = ledger;
    }

    /** Adds a notice for {@code role} and has the owner deliver it. {@code transfer} has a reason unless it has completed. */
    public void sendNotice(ApprovalRole role, TransferRecord transfer) {
        transfer.removePaymentDetails();
        addNotice(role, transfer, transfer.getSequence(), transfer.getAmount());
    }

    /** Like {@link #sendNotice}, for a recall that has been {@code opened} or has ended. A completed one reports its captured amount. */
    public void sendRecallNotice(ApprovalRole side, TransferRecord recall, boolean opened) {
        addNotice(
                side,
                recall,
                recall.getSequence() | (opened ? RECALL_REQUEST_FLAG : 0),
                opened || recall.getReason() != null ? recall.getAmount() : recall.getCapturedAmount());
    }

    private void addNotice(ApprovalRole role, TransferRecord transfer, long number, long amount) {
        long key = toKey(role, number);
        Row row = notices.findOrInsert(key);
        row.set(KEY_HASH, transfer.getKeyHash());
        PARTICIPANT.set(row, transfer.getParticipantId(role));
        if (context.getRules().storesPayeeFieldsInNotices()) {
            if (role == ApprovalRole.PAYER) {
                OTHER_PARTICIPANT.set(row, Math.max(0, transfer.getReportedPayeeParticipantId()));
            } else {
                OTHER_PARTICIPANT.set(row, Math.max(0, transfer.getPayerParticipantId()));
                VERDICT_MILLIS.set(row, measureVerdictMillis(transfer));
            }
        }
        row.set(PAYER, transfer.getPayer());
        row.set(PAYEE, transfer.getPayee());
        row.set(AMOUNT, amount);
        row.set(DEADLINE, transfer.getDeadlineMillis());
        if (context.getRules().describesNotices()) {
            storeDescription(row, transfer);
        }
        countUsage(row, 1);
        context.getStateHash().add(key, notices.size());
        context.emitEffect(new Effect.CallEndpoint(() -> createTask(row)));
    }

    private static long measureVerdictMillis(TransferRecord transfer) {
        Stamp verdict = transfer.findStep(Step.Name.PAYEE_APPROVE);
        if (verdict == null) {
            return 0;
        }
        long requestMillis = Math.max(
                getStepMillis(transfer, Step.Name.HOLD),
                Math.max(getStepMillis(transfer, Step.Name.APPROVE), getStepMillis(transfer, Step.Name.RESOLVE_PAYEE)));
        return Math.clamp(verdict.timeMillis() - requestMillis, 1, VERDICT_MILLIS.mask());
    }

    private static long getStepMillis(TransferRecord transfer, Step.Name name) {
        Stamp stamp = transfer.findStep(name);
        return stamp == null ? 0 : stamp.timeMillis();
    }

    private void storeDescription(Row row, TransferRecord transfer) {
        Reason reason = transfer.getReason();
        DESCRIBED.set(row, 1);
        KIND.set(row, transfer.getKind().getCode());
        REASON.set(row, reason == null ? 0 : reason.getCode() + 1);
        row.set(CURRENCY, transfer.getCurrencyNumber());
        byte[] encodedDetails = transfer.getEncodedDetails();
        if (encodedDetails == null) {
            PackedKey key = transfer.getDetails().key();
            row.set(KEY_HIGH_BITS, key.highBits());
            row.set(KEY_LOW_BITS, key.lowBits());
        } else {
            DETAILS_HANDLE.set(row, details.add(encodedDetails));
        }
    }

    public boolean isBacklogged(ApprovalRole role, int participantId) {
        NoticeUsage.Endpoint endpoint = usage.getEndpoint(role, participantId);
        return endpoint.count >= MAX_COUNT_PER_ENDPOINT || endpoint.detailBytes >= MAX_DETAIL_BYTES_PER_ENDPOINT;
    }

    /** Returns the heap that the notices for one endpoint take. */
    public long getBytes(ApprovalRole role, int participantId) {
        NoticeUsage.Endpoint endpoint = usage.getEndpoint(role, participantId);
        return endpoint.count * ROW_BYTES + endpoint.detailBytes;
    }

    /** Like {@link #getBytes} of a credit endpoint, but each payer's participant counts with at most its share. */
    public long getCappedBytes(int participantId) {
        NoticeUsage.Endpoint endpoint = usage.getEndpoint(ApprovalRole.PAYEE, participantId);
        return endpoint.cappedCount * ROW_BYTES + endpoint.cappedDetailBytes;
    }

    /** Returns whether the payments of {@code payerParticipantId} have caused a large part of a credit endpoint's backlog. */
    public boolean exceedsPayerShare(int payerParticipantId, int payeeParticipantId) {
        NoticeUsage.Endpoint endpoint = usage.getEndpoint(ApprovalRole.PAYEE, payeeParticipantId);
        boolean isBacklogLarge = endpoint.cappedCount >= LARGE_BACKLOG_FACTOR * MAX_COUNT_PER_ENDPOINT
                || endpoint.cappedDetailBytes >= LARGE_BACKLOG_FACTOR * MAX_DETAIL_BYTES_PER_ENDPOINT;
        int divisor = isBacklogLarge ? LARGE_BACKLOG_SHARE_DIVISOR : NoticeUsage.PAYER_SHARE_DIVISOR;
        return usage.getPairCount(payerParticipantId, payeeParticipantId) >= MAX_COUNT_PER_ENDPOINT / divisor
                || usage.getPairDetailBytes(payerParticipantId, payeeParticipantId)
                        >= MAX_DETAIL_BYTES_PER_ENDPOINT / divisor;
    }

    /** Returns the part of {@link #getBytes} of a credit endpoint that the payments of {@code payerParticipantId} have caused. */
    public long getPayerBytes(int payerParticipantId, int payeeParticipantId) {
        return usage.getPairCount(payerParticipantId, payeeParticipantId) * ROW_BYTES
                + usage.getPairDetailBytes(payerParticipantId, payeeParticipantId);
    }

    /** Returns whether the requester's recalls have reached the limit of undelivered notices, and one of those concerns {@code payerParticipantId}. */
    public boolean isRecallBacklogged(int requesterId, int payerParticipantId) {
        return recallBytes.get(requesterId) >= MAX_RECALL_BYTES_PER_REQUESTER
                && recallNoticeCounts.containsKey(NoticeUsage.toPairId(payerParticipantId, requesterId));
    }

    /** Returns the heap that the notices of the recalls of {@code requesterId} take. */
    public long getRecallBytes(int requesterId) {
        return recallBytes.get(requesterId);
    }

    public long getTotalBytes() {
        return usage.getTotalCount() * ROW_BYTES + usage.getTotalDetailBytes() + recallBytes.getTotal();
    }

    public boolean containsNotice(ApprovalRole role, long number) {
        return notices.findRow(toKey(role, number)) != null;
    }

    public void removeNotice(ApprovalRole role, long number) {
        long key = toKey(role, number);
        Row row = notices.findRow(key);
        if (row == null) {
            return;
        }
        countUsage(row, -1);
        details.remove(getDetailsHandle(row));
        notices.remove(key);
        context.getStateHash().add(key, notices.size());
        if (details.getAllocatedBytes() > MIN_COMPACTION_BYTES + COMPACTION_DIVISOR * getTotalBytes()) {
            compactDetails();
        }
    }

    private void compactDetails() {
        BlobTable compacted = new BlobTable();
        notices.forEachRow(row -> {
            if (getDetailsHandle(row) != SlotTable.NO_SLOT) {
                DETAILS_HANDLE.set(row, compacted.add(details.get(getDetailsHandle(row))));
            }
        });
        details = compacted;
    }

    private int getPayerParticipantId(Row row) {
        int storedId = getRole(row) == ApprovalRole.PAYER ? getParticipantId(row) : (int) OTHER_PARTICIPANT.get(row);
        if (storedId != 0) {
            return storedId;
        }
        Account payer = ledger.findAccount(row.get(PAYER));
        if (payer == null) {
            throw new MalformedDataException("a notice has payer=%d, which does not exist".formatted(row.get(PAYER)));
        }
        return payer.getParticipantId();
    }

    private int getPayeeParticipantId(Row row) {
        return getRole(row) == ApprovalRole.PAYEE ? getParticipantId(row) : (int) OTHER_PARTICIPANT.get(row);
    }

    private void countUsage(Row row, int sign) {
        long storedBytes = getDetailsHandle(row) == SlotTable.NO_SLOT
                ? 0
                : BlobTable.getStoredBytes(details.getLength(getDetailsHandle(row)));
        if (isRecall(row)) {
            recallBytes.add(getPayeeParticipantId(row), sign * (ROW_BYTES + storedBytes));
            long pairId = NoticeUsage.toPairId(getPayerParticipantId(row), getPayeeParticipantId(row));
            if (recallNoticeCounts.addTo(pairId, sign) == 0) {
                recallNoticeCounts.remove(pairId);
            }
        } else {
            usage.countNotice(getRole(row), getPayerParticipantId(row), getPayeeParticipantId(row), storedBytes, sign);
        }
    }

    private static boolean isRecall(Row row) {
        return KIND.get(row) == TransferKind.RECALL.getCode();
    }

    public void forEachNotice(NoticeVisitor visitor) {
        for (int rowIndex = 0; rowIndex < notices.size(); rowIndex++) {
            Row row = notices.peekRow(rowIndex);
            boolean isSenderOutcome = getRole(row) == ApprovalRole.PAYER
                    && getDetailsHandle(row) != SlotTable.NO_SLOT
                    && SagaDetails.notifiesPayer(details.get(getDetailsHandle(row)));
            visitor.visitNotice(
                    getParticipantId(row),
                    ApprovalTask.computeEndpointIndex(getRole(row), isRecall(row), isSenderOutcome),
                    row.get(KEY));
        }
    }

    /** Returns the notice whose {@link ApprovalTask#getNoticeId} is {@code noticeId}, or null. */
    public @Nullable ApprovalTask findTask(long noticeId) {
        int rowIndex = notices.findRowIndex(noticeId);
        return rowIndex < 0 ? null : createTask(notices.peekRow(rowIndex));
    }

    /** Returns the notices in the order in which their sagas began. */
    public List<ApprovalTask> listTasks() {
        List<ApprovalTask> tasks = new ArrayList<>(notices.size());
        notices.forEachRow(row -> tasks.add(createTask(row)));
        tasks.sort(Comparator.<ApprovalTask>comparingLong(task -> task.id().sequence())
                .thenComparing(ApprovalTask::role)
                .thenComparing(ApprovalTask::type));
        return tasks;
    }

    private ApprovalTask createTask(Row row) {
        ApprovalTask.Description description = DESCRIBED.get(row) == 0 ? null : readDescription(row);
        return new ApprovalTask(
                selectType(row),
                getRole(row),
                getPayerParticipantId(row),
                getPayeeParticipantId(row),
                new TransferId(context.getShard(), Math.abs(row.get(KEY)) & ~RECALL_REQUEST_FLAG, row.get(KEY_HASH)),
                row.get(PAYER),
                row.get(PAYEE),
                row.get(AMOUNT),
                row.get(DEADLINE),
                description);
    }

    private static ApprovalTask.Type selectType(Row row) {
        boolean completed = DESCRIBED.get(row) != 0 && REASON.get(row) == 0;
        if (!isRecall(row)) {
            return completed ? ApprovalTask.Type.CREDIT_NOTICE : ApprovalTask.Type.CANCEL_NOTICE;
        }
        if ((Math.abs(row.get(KEY)) & RECALL_REQUEST_FLAG) != 0) {
            return ApprovalTask.Type.RECALL_REQUESTED;
        }
        return completed ? ApprovalTask.Type.RECALL_COMPLETED : ApprovalTask.Type.RECALL_COMPENSATED;
    }

    private ApprovalTask.Description readDescription(Row row) {
        return new ApprovalTask.Description(
                TransferKind.CODES.get((int) KIND.get(row)),
                row.get(CURRENCY),
                REASON.get(row) == 0 ? null : Reason.CODES.get((int) REASON.get(row) - 1),
                getDetailsHandle(row) == SlotTable.NO_SLOT
                        ? new SagaDetails(
                                new PackedKey(row.get(KEY_HIGH_BITS), row.get(KEY_LOW_BITS), null), null, null)
                        : SagaDetails.decode(details.get(getDetailsHandle(row))),
                (int) VERDICT_MILLIS.get(row));
    }

    private static int getParticipantId(Row row) {
        return (int) PARTICIPANT.get(row);
    }

    private static int getDetailsHandle(Row row) {
        return (int) DETAILS_HANDLE.get(row);
    }

    private static ApprovalRole getRole(Row row) {
        return row.get(KEY) > 0 ? ApprovalRole.PAYER : ApprovalRole.PAYEE;
    }

    static long toKey(ApprovalRole role, long number) {
        return role == ApprovalRole.PAYER ? number : -number;
    }

    public SnapshotPart takeSnapshot() {
        return SnapshotPart.concatenateParts(notices.takeSnapshot(), details.takeSnapshot());
    }

    public void restore(ChunkReader chunks) {
        notices.restore(chunks);
        details.restore(chunks);
        notices.forEachRow(row -> countUsage(row, 1));
    }

    /** Loads a snapshot of level 1 or 2, which has only cancel notices for payers. */
    public void restoreLevel2(ChunkReader chunks) {
        RowMap stored = new RowMap(LEVEL_2_COLUMN_COUNT);
        stored.restore(chunks);
        stored.forEachRow(source -> {
            Row row = notices.findOrInsert(source.get(KEY));
            for (int column = 0; column < LEVEL_2_COLUMN_COUNT; column++) {
                row.set(column, source.get(column));
            }
            countUsage(row, 1);
        });
    }
}
