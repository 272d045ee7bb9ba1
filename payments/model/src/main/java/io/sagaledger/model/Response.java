package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result of a {@link Request}. */
public sealed interface Response extends MachineResponse, View {
    @Override
    default boolean isProblem() {
        return this instanceof Problem;
    }

    @Override
    default void writeTo(ByteWriter writer) {
        ResponseCodec.writeResponse(this, writer);
    }

    /**
     * A refusal.
     *
     * @param field the invalid field of the public request
     * @param definitive whether the shard has found that no attempt of the request had or can have an effect
     * @param subject the transfer whose settlement the refusal can reveal
     */
    record Problem(
            ErrorCode code,
            String detail,
            @Nullable String field,
            boolean definitive,
            @Nullable Subject subject,
            boolean awaitsRepair)
            implements Response {
        public record Subject(long payer, long sequence) {
            /** Encodes an absent subject that further fields follow. */
            static final Subject NONE = new Subject(0, 0);

            void writeTo(ByteWriter writer) {
                writer.writeVarLong(payer);
                writer.writeVarLong(sequence);
            }

            static Subject readFrom(ByteReader reader) {
                return new Subject(reader.readVarLong(), reader.readVarLong());
            }
        }

        public Problem(
                ErrorCode code, String detail, @Nullable String field, boolean definitive, @Nullable Subject subject) {
            this(code, detail, field, definitive, subject, false);
        }

        public Problem(ErrorCode code, String detail, @Nullable String field, boolean definitive) {
            this(code, detail, field, definitive, null);
        }

        public Problem(ErrorCode code, String detail, @Nullable String field) {
            this(code, detail, field, false);
        }

        public Problem(ErrorCode code, String detail) {
            this(code, detail, null);
        }

        public static Problem ofInvalidField(String field, String detail) {
            return new Problem(ErrorCode.INVALID_REQUEST, detail, field);
        }

        /** Returns the problem of a request whose earlier attempt may have credited its payee, before a forced recovery lost the debit. */
        public static Problem ofMissingDebit(String detail) {
            return new Problem(ErrorCode.INVALID_STATE, detail, null, false, null, true);
        }

        @Override
        public boolean isKeyReused() {
            return code == ErrorCode.IDEMPOTENCY_KEY_REUSED;
        }

        @Override
        public boolean isDefinitive() {
            return definitive;
        }
    }

    /**
     * An account.
     *
     * @param participant null for the operator's own
     * @param dailyUsed the amount that counts against the daily limit on the present UTC day
     */
    record Account(
            long id,
            String currency,
            int participantId,
            long balance,
            long held,
            long sequence,
            AccountControls operatorControls,
            AccountControls participantControls,
            @Nullable String participant,
            long version,
            long dailyUsed)
            implements Response {
        public Account withAmounts(long newBalance, long newHeld) {
            return new Account(
                    id,
                    currency,
                    participantId,
                    newBalance,
                    newHeld,
                    sequence,
                    operatorControls,
                    participantControls,
                    participant,
                    version,
                    dailyUsed);
        }

        /** Returns the status that applies. */
        public AccountStatus status() {
            return AccountStatus.selectStricter(operatorControls.status(), participantControls.status());
        }

        /** Returns the limits that apply. */
        public Limits limits() {
            return operatorControls.limits().intersectWith(participantControls.limits());
        }
    }

    /**
     * A saga, a deposit or fee sweep ({@code payer} 0), or withdrawal ({@code payee} 0).
     *
     * @param payeeParticipantId -1 until the payee's shard has reported it
     * @param creditApprovalRequested whether the payee's participant has been asked for a verdict
     * @param window the settlement window of a completed transfer, or {@link SettlementWindow#NONE}
     */
    record Transfer(
            TransferId id,
            TransferKind kind,
            PackedKey packedKey,
            long payer,
            long payee,
            int payerParticipantId,
            int payeeParticipantId,
            long amount,
            long fee,
            String currency,
            TransferState state,
            long capturedAmount,
            @Nullable Reason reason,
            long deadlineMillis,
            @Nullable String reference,
            @Nullable TransferId refundOf,
            List<Step> steps,
            TransferAttributes attributes,
            boolean creditApprovalRequested,
            int window)
            implements Response, TransferView {
        public static final int UNKNOWN_PARTICIPANT = -1;

        public long getTimeoutMillis() {
            return deadlineMillis - getStartMillis();
        }

        public long getStartMillis() {
            return steps.getFirst().timeMillis();
        }

        public String key() {
            return packedKey.toString();
        }

        public Transfer withId(TransferId newId) {
            return new Transfer(
                    newId,
                    kind,
                    packedKey,
                    payer,
                    payee,
                    payerParticipantId,
                    payeeParticipantId,
                    amount,
                    fee,
                    currency,
                    state,
                    capturedAmount,
                    reason,
                    deadlineMillis,
                    reference,
                    refundOf,
                    steps,
                    attributes,
                    creditApprovalRequested,
                    window);
        }

        public boolean isVisibleTo(Principal principal) {
            return principal.isOperator()
                    || kind.isVisibleTo(
                            principal,
                            payerParticipantId,
                            payeeParticipantId,
                            creditApprovalRequested
                                    || steps.stream().anyMatch(step -> step.name() == Step.Name.CREDIT));
        }
    }

    /** A page of entries. {@code nextCursor} is 0 on the last page, which is {@code truncated} if older entries of the range may have been deleted. */
    record EntryPage(List<AccountEntry> entries, long nextCursor, boolean truncated) implements Response {}

    /** Omits the transfers that were not found. */
    record FoundTerms(List<TransferTerms> terms) implements Response {}

    /**
     * Consecutive records of one shard's history, or its accounts, as far as the participant {@code viewerId} may see them.
     *
     * @param scannedCount the number of records that the shard read for this page, where one that it did not decode counts as a fraction
     * @param nextCursor null on the shard's last page
     * @param truncated whether the start of the range may have been deleted
     */
    record ExportPage(
            List<ExportedTransfer> transfers,
            List<ExportedEntry> entries,
            List<ExportedBalance> balances,
            int viewerId,
            int scannedCount,
            @Nullable ExportCursor nextCursor,
            boolean truncated)
            implements Response {
        @Override
        public List<Transfer> listTransfers() {
            return transfers.stream().map(ExportedTransfer::transfer).toList();
        }

        public ExportPage withEntries(List<ExportedEntry> newEntries) {
            return new ExportPage(transfers, newEntries, balances, viewerId, scannedCount, nextCursor, truncated);
        }

        void writeFields(ByteWriter writer) {
            writer.writeList(transfers, ExportedTransfer::writeTo);
            writer.writeList(entries, ExportedEntry::writeTo);
            writer.writeList(balances, ExportedBalance::writeTo);
            writer.writeVarLong(viewerId);
            writer.writeVarLong(scannedCount);
            writer.writeNullable(nextCursor, ExportCursor::writeTo);
            writer.writeBoolean(truncated);
        }

        static ExportPage readFields(ByteReader reader) {
            return new ExportPage(
                    reader.readList(ExportedTransfer::readFrom),
                    reader.readList(ExportedEntry::readFrom),
                    reader.readList(ExportedBalance::readFrom),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readNullable(ExportCursor::readFrom),
                    reader.readBoolean());
        }
    }

    /**
     * One page of a shard's events.
     *
     * @param offsets the history offset of each transfer
     * @param checksum {@link HistoryReader#computeChecksumBefore} of {@code nextOffset}
     * @param hasMore whether the history continues at {@code nextOffset}
     * @param scannedCount the records that the shard visited, including those that it did not select
     */
    record EventPage(
            List<Transfer> transfers,
            List<Long> offsets,
            long nextOffset,
            int checksum,
            boolean hasMore,
            int scannedCount)
            implements Response {
        /** A page ends with the transfer that brings the JSON of its metadata to this many bytes times its limit. */
        public static final int METADATA_BYTES_PER_TRANSFER = 512;

        public static EventPage createEmpty(long nextOffset) {
            return new EventPage(List.of(), List.of(), nextOffset, HistoryReader.UNKNOWN_CHECKSUM, false, 0);
        }

        @Override
        public List<Transfer> listTransfers() {
            return transfers;
        }
    }

    /** {@code nextCursor} is 0 on the last page. */
    record AccountPage(List<Account> accounts, long nextCursor) implements Response {}

    /** The transfers that have one key. {@code nextCursor} is the position at which the search continues, or 0 at its end. */
    record KeyMatchPage(List<Match> matches, long nextCursor) implements Response {
        /** {@code account} scopes the key, and has {@code position} in the search. */
        public record Match(long position, long account, TransferId transferId) {
            void writeTo(ByteWriter writer) {
                writer.writeVarLong(position);
                writer.writeVarLong(account);
                transferId.writeTo(writer);
            }

            static Match readFrom(ByteReader reader) {
                return new Match(reader.readVarLong(), reader.readVarLong(), TransferId.readFrom(reader));
            }
        }
    }

    /** A page of open holds; {@code nextCursor} is 0 after the last. */
    record HoldPage(List<Transfer> holds, long nextCursor) implements Response {
        @Override
        public List<Transfer> listTransfers() {
            return holds;
        }
    }

    /** Audit records of one shard, newest first; {@code nextOffset} is 0 after the oldest retained one. */
    record AuditRecords(List<AuditLogRecord> records, long nextOffset) implements Response {}

    record CurrentSettings(Settings settings) implements Response {}

    /** The version of the settings, with only the part that a request changed or asked for. */
    record SettingsExcerpt(Settings excerpt) implements Response {}

    /** {@code nextSlot} is 0 if no hold remains. */
    record ReleasedHolds(long count, int nextSlot) implements Response {}

    /**
     * The statement of a replica that an account of its shard can be credited.
     *
     * @param generation the shard's
     * @param barrierNumber the shard's; the payer's shard rejects the attestation once a later barrier has covered the account
     */
    record Attestation(int participantId, long currencyNumber, long generation, long barrierNumber)
            implements Response {
        /** The account cannot be credited, or the replica cannot promise it. */
        public static final Attestation NONE = new Attestation(0, 0, 0, 0);

        private static final long HINT_GENERATION = Long.MAX_VALUE;

        /** Returns the form of levels 3 and 4, which only tells that the participant approves credits. No shard has its generation. */
        public static Attestation ofHint(int participantId, long currencyNumber) {
            return new Attestation(participantId, currencyNumber, HINT_GENERATION, 0);
        }

        public boolean isHint() {
            return generation == HINT_GENERATION;
        }

        public boolean isPresent() {
            return currencyNumber != 0;
        }

        public void writeFields(ByteWriter writer) {
            writer.writeVarLong(participantId);
            writer.writeVarLong(currencyNumber);
            writer.writeVarLong(generation);
            writer.writeVarLong(barrierNumber);
        }

        public static Attestation readFields(ByteReader reader) {
            return new Attestation(
                    reader.readVarInt(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
        }
    }

    /**
     * The statement of a replica that an alias names {@code account}.
     *
     * @param recentlyMoved whether a transfer from its previous account can still be retried
     * @param generation that of the alias's shard
     * @param barrierNumber that shard's; the payer's shard rejects the attestation once a later barrier has covered the alias
     */
    record AliasAttestation(long account, int participantId, boolean recentlyMoved, long generation, long barrierNumber)
            implements Response {
        /** The alias does not exist. */
        public static final AliasAttestation NONE = new AliasAttestation(0, 0, false, 0, 0);

        /** No shard has this generation. */
        private static final long INVALID_GENERATION = Long.MAX_VALUE;

        /** Returns an attestation that leads a retry to its original, but starts no transfer. */
        public static AliasAttestation ofRetryOnly(long account, int participantId) {
            return new AliasAttestation(account, participantId, false, INVALID_GENERATION, 0);
        }

        public boolean isPresent() {
            return account != 0;
        }

        public void writeFields(ByteWriter writer) {
            writer.writeVarLong(account);
            writer.writeVarLong(participantId);
            writer.writeBoolean(recentlyMoved);
            writer.writeVarLong(generation);
            writer.writeVarLong(barrierNumber);
        }

        public static AliasAttestation readFields(ByteReader reader) {
            return new AliasAttestation(
                    reader.readVarLong(),
                    reader.readVarInt(),
                    reader.readBoolean(),
                    reader.readVarLong(),
                    reader.readVarLong());
        }
    }

    /**
     * An alias. One that was deleted has {@code account} and {@code version} 0.
     *
     * @param participant null for the operator's own
     */
    record Alias(AliasHash hash, long account, @Nullable String participant, int version) implements Response {
        void writeFields(ByteWriter writer) {
            hash.writeTo(writer);
            writer.writeVarLong(account);
            writer.writeNullableString(participant);
            writer.writeVarLong(version);
        }

        static Alias readFields(ByteReader reader) {
            return new Alias(
                    AliasHash.readFrom(reader), reader.readVarLong(), reader.readNullableString(), reader.readVarInt());
        }
    }

    /** {@code nextCursor} is 0 on the last page. */
    record AliasPage(List<Alias> aliases, long nextCursor) implements Response {}

    /** {@code nextCursor} is 0 on the last page. */
    record LossPage(List<Losses.Listing> losses, long nextCursor) implements Response {}

    /** The transfer that a refund names. Its credit exists unless the payee's shard has a newer generation than {@code payeeGeneration}. */
    record RefundOriginal(Transfer transfer, long payeeGeneration) implements Response {}

    /**
     * Reserves a transaction id of a participant for the transfer of {@code account} that starts in the window around {@code anchorMillis}. That
     * transfer is the claim's <i>holder</i>.
     *
     * @param version exceeds that of the claim which this one has replaced
     */
    record Claim(int participantId, long account, long anchorMillis, int version) implements Response {
        /** Returns the first log time at which no holder can start. */
        public long getWindowEndMillis() {
            return anchorMillis + TransactionIds.WINDOW_AFTER_MILLIS + 1;
        }

        public boolean coversTransfer(long payer, long startMillis) {
            return payer == account && TransactionIds.isInWindow(anchorMillis, startMillis);
        }

        public void writeFields(ByteWriter writer) {
            writer.writeVarLong(participantId);
            writer.writeVarLong(account);
            writer.writeVarLong(anchorMillis);
            writer.writeVarLong(version);
        }

        public static Claim readFields(ByteReader reader) {
            return new Claim(reader.readVarInt(), reader.readVarLong(), reader.readVarLong(), reader.readVarInt());
        }
    }

    /**
     * What was decided about a message, for all of its copies.
     *
     * @param rejection why the message moves no money, or null
     * @param transferId the transfer that the message started or acts on, or null
     * @param value its meaning depends on the kind of the message
     * @param creationMillis the message's creation time, or 0
     * @param execution that of a return or a recall, or null
     */
    record MessageOutcome(
            @Nullable Problem rejection,
            @Nullable TransferId transferId,
            long value,
            long creationMillis,
            @Nullable Execution execution)
            implements Response {
        /** Identifies the outcome on the executing shard. All messages with one id, target and amount share that of the first one. */
        public record Execution(long hash, long creationMillis) {}

        public MessageOutcome(
                @Nullable Problem rejection, @Nullable TransferId transferId, long value, long creationMillis) {
            this(rejection, transferId, value, creationMillis, null);
        }

        public static MessageOutcome ofRejection(Problem rejection) {
            return new MessageOutcome(rejection, null, 0, 0);
        }

        public static MessageOutcome ofTransfer(TransferId transferId) {
            return new MessageOutcome(null, transferId, 0, 0);
        }

        public void writeFields(ByteWriter writer) {
            writer.writeNullable(rejection, ResponseCodec::writeResponse);
            writer.writeNullable(transferId, TransferId::writeTo);
            writer.writeSignedVarLong(value);
            writer.writeSignedVarLong(creationMillis);
            writer.writeNullable(execution, (present, target) -> {
                target.writeLong(present.hash());
                target.writeSignedVarLong(present.creationMillis());
            });
        }

        public static MessageOutcome readFields(ByteReader reader) {
            return new MessageOutcome(
                    reader.readNullable(ResponseCodec::readProblem),
                    reader.readNullable(TransferId::readFrom),
                    reader.readSignedVarLong(),
                    reader.readSignedVarLong(),
                    reader.readNullable(source -> new Execution(source.readLong(), source.readSignedVarLong())));
        }
    }

    /** The fields of an account that never change. */
    record AccountProfile(String currency, int participantId) implements Response {}

    /** The deposit, or withdrawal if {@code missingAmount} is negative, that books a loss to {@code account}. */
    record LossBooking(
            long account,
            String key,
            long missingAmount,
            @Nullable Counterparty counterparty) implements Response {
        public LossBooking(long account, String key, long missingAmount) {
            this(account, key, missingAmount, null);
        }
    }

    /**
     * The refunds of one transfer when its payee's shard had made {@code version} changes to all of its counters.
     *
     * @param payer the account that refunded, or 0 if none has
     */
    record RefundTotal(long payer, long amount, long version) implements Response {
        /** Is accepted only by a shard that has every refund counter in memory. */
        public static final RefundTotal UNREAD = new RefundTotal(0, 0, 0);

        public void writeFields(ByteWriter writer) {
            writer.writeVarLong(payer);
            writer.writeVarLong(amount);
            writer.writeVarLong(version);
        }

        public static RefundTotal readFields(ByteReader reader) {
            return new RefundTotal(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
        }
    }

    /**
     * A transfer group without the details of its legs.
     *
     * @param participantId the participant of all payers, or the operator's id if they have several
     * @param state {@code APPROVING} until the group has ended
     */
    record GroupStatus(
            TransferId id,
            int participantId,
            TransferState state,
            @Nullable Reason reason,
            int failedLegIndex,
            List<TransferId> legIds)
            implements Response {
        public static final int NO_LEG = -1;

        public void writeFields(ByteWriter writer) {
            id.writeTo(writer);
            writer.writeVarLong(participantId);
            writer.writeCode(state);
            writer.writeNullableCode(reason);
            writer.writeSignedVarLong(failedLegIndex);
            writer.writeList(legIds, TransferId::writeTo);
        }

        public static GroupStatus readFields(ByteReader reader) {
            return new GroupStatus(
                    TransferId.readFrom(reader),
                    reader.readVarInt(),
                    reader.readCode(TransferState.CODES),
                    reader.readNullableCode(Reason.CODES),
                    (int) reader.readSignedVarLong(),
                    reader.readList(TransferId::readFrom));
        }
    }

    /**
     * A shard's part of a cut with its branches, or the result of a cut with the branches whose movements it has counted in advance.
     *
     * @param needsSupplement whether the part omits branches whose commit only another shard may know
     */
    record WithBranches(Response result, List<BranchCapture> branches, boolean needsSupplement) implements Response {
        private static final long BYTES_PER_OBJECT = 80;

        @Override
        public long estimateHeapBytes() {
            return result.estimateHeapBytes()
                    + branches.stream()
                            .mapToLong(branch -> BYTES_PER_OBJECT
                                    * (1 + branch.unappliedMovements().size()))
                            .sum();
        }
    }

    /** The groups whose commit any shard of a cut knows. */
    record CommittedGroups(List<TransferId> groupIds) implements Response {}

    record MovementsApplied() implements Response {}

    /** A transfer that may have refunds, whose total the payee's shard keeps under {@code creditId}. */
    record RefundCandidate(Transfer transfer, TransferId creditId) implements Response {}

    record AccruedFees(String currency, long amount) implements Response {}

    /** {@code rows} are those of a {@link PositionTable}, and {@code timeMillis} is the latest log time of their shards. */
    record Positions(long timeMillis, int participantId, ParticipantRows rows) implements Response {
        public static final int ALL_PARTICIPANTS = -1;

        public Positions(long timeMillis, ParticipantRows rows) {
            this(timeMillis, ALL_PARTICIPANTS, rows);
        }

        public List<PositionTable.Position> listPositions() {
            return PositionTable.listPositions(rows.values(), rows.namesById());
        }

        @Override
        public long estimateHeapBytes() {
            return rows.estimateHeapBytes();
        }
    }

    /** {@code totals} is null unless the window is closed and retention has kept them. The control shard supplies only their names. */
    record Window(SettlementWindow window, @Nullable ParticipantRows totals) implements Response {
        public Window(SettlementWindow window) {
            this(window, null);
        }

        public List<PositionTable.CountedPosition> listPositions() {
            return totals == null ? List.of() : PositionTable.listCountedPositions(totals.values(), totals.namesById());
        }

        @Override
        public long estimateHeapBytes() {
            return totals == null ? 0 : totals.estimateHeapBytes();
        }
    }

    /** One shard's part of a closed window. {@code rows} is null if retention has deleted it. */
    record WindowTotals(@Nullable ParticipantRows rows) implements Response {
        @Override
        public long estimateHeapBytes() {
            return rows == null ? 0 : rows.estimateHeapBytes();
        }
    }

    /** Newest first; {@code nextCursor} is 0 on the last page. */
    record WindowPage(List<SettlementWindow> windows, long nextCursor) implements Response {}

    /** Each row has a participant's id, and its numbers of accounts, open sagas and aliases. */
    record Usage(ParticipantRows rows) implements Response {
        public static final int COLUMN_COUNT = 4;

        /** {@code name} is null for the operator. */
        public record Counts(int participantId, @Nullable String name, long accounts, long openSagas, long aliases) {}

        /** Returns the rows in the order of their names. */
        public List<Counts> listCounts() {
            long[] values = rows.values();
            return IntStream.iterate(0, offset -> offset < values.length, offset -> offset + COLUMN_COUNT)
                    .mapToObj(offset -> new Counts(
                            (int) values[offset],
                            rows.namesById().get((int) values[offset]),
                            values[offset + 1],
                            values[offset + 2],
                            values[offset + 3]))
                    .sorted(Comparator.comparing(counts -> Objects.toString(counts.name(), "")))
                    .toList();
        }

        @Override
        public long estimateHeapBytes() {
            return rows.estimateHeapBytes();
        }
    }

    /** {@code rows} are those of an {@link ExposureTable}. */
    record Exposures(ParticipantRows rows) implements Response {
        public List<ExposureTable.Exposure> listExposures() {
            return ExposureTable.listExposures(rows);
        }

        @Override
        public long estimateHeapBytes() {
            return rows.estimateHeapBytes();
        }
    }

    record BookedSettlement(String participant, Settlement settlement) implements Response {}

    /** {@code nextCursor} is 0 on the last page. */
    record SettlementPage(String participant, List<Settlement> settlements, long nextCursor) implements Response {}

    record Accounts(List<Account> accounts) implements Response {
        private static final long BYTES_PER_ACCOUNT = 64;

        @Override
        public long estimateHeapBytes() {
            return BYTES_PER_ACCOUNT * accounts.size();
        }
    }

    record Audit(Map<String, Totals> currencies, long inFlight, Losses losses) implements Response {
        public Audit(Map<String, Totals> currencies, long inFlight) {
            this(currencies, inFlight, Losses.NONE);
        }

        public record Totals(long issued, long balances, long openHolds) {
            public Totals plus(Totals other) {
                return new Totals(issued + other.issued, balances + other.balances, openHolds + other.openHolds);
            }
        }
    }

    /** The replicas of this site that answered. */
    record SiteStatus(List<ShardStatus> shards) implements Response {}
}
