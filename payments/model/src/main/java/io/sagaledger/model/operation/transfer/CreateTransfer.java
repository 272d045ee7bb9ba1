package io.sagaledger.model.operation.transfer;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AttestationRow;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Request;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferWeights;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RowDecoder;
import io.sagaledger.model.api.RowHandler;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts a saga that debits {@link #account}. It is a view of its record, which may be a reused {@link RequestRow}. */
public final class CreateTransfer implements Request.Payment, RowOperation {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int KEY_HIGH_BITS = LAYOUT.addFixedWidthColumn();
    private static final int KEY_LOW_BITS = LAYOUT.addFixedWidthColumn();
    private static final int PAYEE = LAYOUT.addColumn();
    private static final int AMOUNT = LAYOUT.addColumn();
    private static final int TIMEOUT_MILLIS = LAYOUT.addColumn();
    private static final int FLAGS = LAYOUT.addColumn();

    /** From level 5, a row of this type has the columns of an attestation after the others. */
    public static final int ATTESTED_TYPE_CODE = 102;

    private static final RowLayout ATTESTED_LAYOUT = LAYOUT.withMoreColumns(AttestationRow.WIDTH);

    public static final RowDecoder<CreateTransfer> ATTESTED_DECODER = new RowDecoder<>(
            ATTESTED_LAYOUT,
            (row, tail) -> readFields(ATTESTED_TYPE_CODE, ATTESTED_LAYOUT, row, tail),
            CreateTransfer::new);

    private static final int TYPE_CODE = 100;

    private static final int HOLD_FLAG = 1;
    private static final int WAIT_FLAG = 2;

    /** These announce fields after the row. */
    private static final int KEY_TEXT_FLAG = 4;

    private static final int REFERENCE_FLAG = 8;
    private static final int CURRENCY_FLAG = 16;
    private static final int ATTRIBUTES_FLAG = 32;

    private static final int PAYEE_HINT_FLAG = 64;

    private static final int DEADLINE_FLAG = 256;

    private static final int TAIL_FLAGS =
            KEY_TEXT_FLAG | REFERENCE_FLAG | CURRENCY_FLAG | ATTRIBUTES_FLAG | PAYEE_HINT_FLAG | DEADLINE_FLAG;

    /** These two are set only by {@link #withClaimChecked}. */
    private static final int CLAIM_CHECKED_FLAG = 512;

    private static final int DUPLICATE_FLAG = 1024;

    /** Announces {@link ResolvedAliases} after those fields. */
    private static final int RESOLVED_FLAG = 128;

    private static final FieldSet BODY_FIELDS = FieldSet.of(
                    Field.PAYER,
                    Field.PAYEE,
                    Field.AMOUNT,
                    Field.CURRENCY,
                    Field.TIMEOUT_MS,
                    Field.REFERENCE,
                    Field.METADATA)
            .union(TransferParties.PAYEE_ALIAS_FIELDS);

    public static final OperationSpec<CreateTransfer> SPEC = new OperationSpec<>(
            TYPE_CODE,
            FeatureLevel.LEVEL_3,
            CreateTransfer.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            new RowDecoder<>(LAYOUT, (row, tail) -> readFields(TYPE_CODE, LAYOUT, row, tail), CreateTransfer::new),
            List.of(
                    new ApiRoute(
                            "create_transfer",
                            "POST /v1/transfers",
                            FieldSet.of(Field.KEY, Field.WAIT),
                            BODY_FIELDS
                                    .with(Field.TRANSACTION_ID, Field.DEADLINE)
                                    .union(TransferParties.PAYER_ALIAS_FIELDS),
                            ResultShape.NEW_TRANSFER,
                            createHandler(false)),
                    new ApiRoute(
                            "create_hold",
                            "POST /v1/holds",
                            FieldSet.of(Field.KEY, Field.WAIT),
                            BODY_FIELDS.with(Field.VOIDABLE),
                            ResultShape.NEW_TRANSFER,
                            createHandler(true))));
    public static final long DEFAULT_TIMEOUT_MILLIS = 10_000;

    public static final long MAX_TIMEOUT_MILLIS = 25_000;
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The shortest key period, so that no key expires before its request's deadline. */
    public static final long MAX_DEADLINE_LEAD_MILLIS = TimeUnit.HOURS.toMillis(1);

    static final long MAX_HOLD_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(90);
    public static final int MAX_REFERENCE_LENGTH = 255;

    /**
     * The fields that a plain transfer lacks.
     *
     * @param keyText null if the key is a UUID
     * @param currency what the sender states to be the currency of its account
     * @param payeeHint what stands for the attestation below level 5
     */
    private record Options(
            @Nullable String keyText,
            @Nullable String reference,
            @Nullable String currency,
            TransferAttributes attributes,
            Response.Attestation payeeHint,
            long deadlineMillis) {
        static final Options NONE =
                new Options(null, null, null, TransferAttributes.NONE, Response.Attestation.NONE, NO_DEADLINE);

        /** The resolution consumes the agent, which release 0.5.0 cannot decode. */
        private Options withoutCreditorAgent() {
            IsoData iso = attributes.iso();
            return iso == null
                    ? this
                    : new Options(
                            keyText,
                            reference,
                            currency,
                            attributes.withIso(iso.withCreditorAgent(0)),
                            payeeHint,
                            deadlineMillis);
        }

        private int getFlags() {
            return (keyText == null ? 0 : KEY_TEXT_FLAG)
                    | (reference == null ? 0 : REFERENCE_FLAG)
                    | (currency == null ? 0 : CURRENCY_FLAG)
                    | (attributes.isEmpty() ? 0 : ATTRIBUTES_FLAG)
                    | (payeeHint.isPresent() ? PAYEE_HINT_FLAG : 0)
                    | (deadlineMillis == NO_DEADLINE ? 0 : DEADLINE_FLAG);
        }

        private void writeTo(ByteWriter tail) {
            if (keyText != null) {
                tail.writeString(keyText);
            }
            if (reference != null) {
                tail.writeString(reference);
            }
            if (currency != null) {
                tail.writeString(currency);
            }
            if (!attributes.isEmpty()) {
                attributes.writeTo(tail);
            }
            if (payeeHint.isPresent()) {
                tail.writeVarLong(payeeHint.participantId());
                tail.writeVarLong(payeeHint.currencyNumber());
            }
            if (deadlineMillis != NO_DEADLINE) {
                tail.writeVarLong(deadlineMillis);
            }
        }

        private static Options readFrom(ByteReader tail, int flags) {
            return new Options(
                    (flags & KEY_TEXT_FLAG) == 0 ? null : tail.readString(),
                    (flags & REFERENCE_FLAG) == 0 ? null : tail.readString(),
                    (flags & CURRENCY_FLAG) == 0 ? null : tail.readString(),
                    (flags & ATTRIBUTES_FLAG) == 0 ? TransferAttributes.NONE : TransferAttributes.readFrom(tail),
                    (flags & PAYEE_HINT_FLAG) == 0
                            ? Response.Attestation.NONE
                            : Response.Attestation.ofHint(tail.readVarInt(), tail.readVarLong()),
                    (flags & DEADLINE_FLAG) == 0 ? NO_DEADLINE : tail.readVarLong());
        }
    }

    /** The options that {@code tail} has under {@code flags}. */
    private record DecodedTail(
            byte[] tail,
            int flags,
            Options options,
            @Nullable ResolvedAliases resolvedAliases) {}

    private final RowRecord record;
    private @Nullable DecodedTail decodedTail;

    private CreateTransfer(RowRecord record) {
        this.record = record;
    }

    public CreateTransfer(
            long account,
            String key,
            long payee,
            long amount,
            long timeoutMillis,
            @Nullable String reference,
            boolean hold,
            boolean waitForOutcome) {
        this(account, PackedKey.of(key), payee, amount, timeoutMillis, reference, hold, waitForOutcome);
    }

    public CreateTransfer(
            long account,
            PackedKey packedKey,
            long payee,
            long amount,
            long timeoutMillis,
            @Nullable String reference,
            boolean hold,
            boolean waitForOutcome) {
        this(new RowRecord(0, LAYOUT.getColumnCount()));
        setTerms(record, account, packedKey, payee, amount, timeoutMillis);
        setOptions(
                record,
                hold,
                waitForOutcome,
                new Options(
                        packedKey.text(),
                        reference,
                        null,
                        TransferAttributes.NONE,
                        Response.Attestation.NONE,
                        NO_DEADLINE));
    }

    private static void setTerms(
            RowRecord target, long account, PackedKey key, long payee, long amount, long timeoutMillis) {
        target.startRecord(TYPE_CODE, LAYOUT.getColumnCount());
        target.set(ACCOUNT, account);
        target.set(KEY_HIGH_BITS, key.highBits());
        target.set(KEY_LOW_BITS, key.lowBits());
        target.set(PAYEE, payee);
        target.set(AMOUNT, amount);
        target.set(TIMEOUT_MILLIS, timeoutMillis);
    }

    private static void setOptions(RowRecord target, boolean hold, boolean waitForOutcome, Options options) {
        target.set(FLAGS, (hold ? HOLD_FLAG : 0) | (waitForOutcome ? WAIT_FLAG : 0) | options.getFlags());
        if (options.getFlags() != 0) {
            target.writeTail(options::writeTo);
        }
    }

    public CreateTransfer withOptions(@Nullable String newCurrency, TransferAttributes newAttributes) {
        return withOptions(newCurrency, newAttributes, deadlineMillis());
    }

    public CreateTransfer withDeadline(long newDeadlineMillis) {
        return withOptions(currency(), attributes(), newDeadlineMillis);
    }

    private CreateTransfer withOptions(
            @Nullable String newCurrency, TransferAttributes newAttributes, long newDeadlineMillis) {
        var copy = new RowRecord(0, ATTESTED_LAYOUT.getColumnCount());
        setTerms(copy, account(), packedKey(), payee(), amount(), timeoutMillis());
        setOptions(
                copy,
                hold(),
                waitForOutcome(),
                new Options(
                        packedKey().text(),
                        reference(),
                        newCurrency,
                        newAttributes,
                        Response.Attestation.NONE,
                        newDeadlineMillis));
        addAttestation(copy, attestation());
        return new CreateTransfer(copy);
    }

    /** Returns the repetition of a transfer whose shard has asked whether another transfer holds its transaction id. */
    public CreateTransfer withClaimChecked(boolean duplicate) {
        var copy = new RowRecord(0, ATTESTED_LAYOUT.getColumnCount());
        copyTo(copy);
        copy.set(FLAGS, record.get(FLAGS) | CLAIM_CHECKED_FLAG | (duplicate ? DUPLICATE_FLAG : 0));
        return new CreateTransfer(copy);
    }

    public boolean isClaimChecked() {
        return (record.get(FLAGS) & CLAIM_CHECKED_FLAG) != 0;
    }

    public boolean isDuplicate() {
        return (record.get(FLAGS) & DUPLICATE_FLAG) != 0;
    }

    /** Returns this transfer with {@code attestation}, unless that is absent. */
    public CreateTransfer withAttestation(Response.Attestation attestation) {
        var copy = new RowRecord(0, ATTESTED_LAYOUT.getColumnCount());
        copyTo(copy);
        addAttestation(copy, attestation);
        return new CreateTransfer(copy);
    }

    /** Returns this transfer, which {@link #needsResolution}, with the accounts of its aliases. An unknown payee stays 0. */
    public CreateTransfer withResolvedAliases(ResolvedAliases resolved) {
        var copy = new RowRecord(0, ATTESTED_LAYOUT.getColumnCount());
        copyTo(copy);
        copy.set(ACCOUNT, account() != 0 ? account() : resolved.payer().account());
        copy.set(PAYEE, payee() != 0 ? payee() : resolved.payee().account());
        copy.set(FLAGS, record.get(FLAGS) | RESOLVED_FLAG);
        copy.writeTail(tail -> {
            getOptions().withoutCreditorAgent().writeTo(tail);
            resolved.writeTo(tail);
        });
        return new CreateTransfer(copy);
    }

    /** Returns this transfer with {@code newPayee}, and without an attestation of the payee. */
    public CreateTransfer withPayee(long newPayee) {
        var copy = new RowRecord(0, LAYOUT.getColumnCount());
        setTerms(copy, account(), packedKey(), newPayee, amount(), timeoutMillis());
        copy.set(FLAGS, record.get(FLAGS));
        copy.setTail(record.getTail());
        return new CreateTransfer(copy);
    }

    /** Returns whether an alias stands for a party whose account is still 0. */
    public boolean needsResolution() {
        return (account() == 0 || payee() == 0)
                && (record.get(FLAGS) & RESOLVED_FLAG) == 0
                && !attributes().aliases().isEmpty();
    }

    /** Returns the argument of {@link #withResolvedAliases}, or null. It is not compared on a retry. */
    public @Nullable ResolvedAliases resolvedAliases() {
        if ((record.get(FLAGS) & RESOLVED_FLAG) == 0) {
            return null;
        }
        var _ = getOptions();
        return Objects.requireNonNull(decodedTail).resolvedAliases();
    }

    /** Until its payer is known, a transfer goes to the worker of the payer's alias. */
    @Override
    public int getShard(Sharding sharding) {
        AliasHash payerAlias = account() == 0 ? attributes().aliases().payer() : null;
        return payerAlias == null ? sharding.getShard(account()) : payerAlias.getShard(sharding);
    }

    /** Adds {@code attestation} to the transfer in {@code target}, unless it is absent. */
    public static void addAttestation(RowRecord target, Response.Attestation attestation) {
        if (attestation.isHint()) {
            var transfer = new CreateTransfer(target);
            Options options = transfer.getOptions();
            setOptions(
                    target,
                    transfer.hold(),
                    transfer.waitForOutcome(),
                    new Options(
                            options.keyText(),
                            options.reference(),
                            options.currency(),
                            options.attributes(),
                            attestation,
                            options.deadlineMillis()));
        } else if (attestation.isPresent()) {
            byte[] tail = target.getTail();
            target.startRecord(ATTESTED_TYPE_CODE, ATTESTED_LAYOUT.getColumnCount());
            target.setTail(tail);
            AttestationRow.setColumns(target, LAYOUT.getColumnCount(), attestation);
        }
    }

    @Override
    public long account() {
        return record.get(ACCOUNT);
    }

    @Override
    public PackedKey packedKey() {
        return new PackedKey(
                record.get(KEY_HIGH_BITS),
                record.get(KEY_LOW_BITS),
                getOptions().keyText());
    }

    @Override
    public long payee() {
        return record.get(PAYEE);
    }

    public long amount() {
        return record.get(AMOUNT);
    }

    public long timeoutMillis() {
        return record.get(TIMEOUT_MILLIS);
    }

    /** Returns the time from which the transfer must neither start nor begin its credit, or {@link #NO_DEADLINE}. */
    public long deadlineMillis() {
        return getOptions().deadlineMillis();
    }

    /** Returns the deadline of the saga if that starts at {@code startMillis}. */
    public long computeDeadlineMillis(long startMillis) {
        return Math.min(startMillis + timeoutMillis(), deadlineMillis());
    }

    /** Returns whether the saga stops before the credit until it is decided. */
    public boolean hold() {
        return (record.get(FLAGS) & HOLD_FLAG) != 0;
    }

    /** Returns false to answer after the first commit. It is not compared on a retry. */
    public boolean waitForOutcome() {
        return (record.get(FLAGS) & WAIT_FLAG) != 0;
    }

    public @Nullable String reference() {
        return getOptions().reference();
    }

    public @Nullable String currency() {
        return getOptions().currency();
    }

    public TransferAttributes attributes() {
        return getOptions().attributes();
    }

    /** Returns the result of {@link FindPayee} for the payee. It is not compared on a retry. */
    public Response.Attestation attestation() {
        return record.getTypeCode() == ATTESTED_TYPE_CODE
                ? AttestationRow.readColumns(record, LAYOUT.getColumnCount())
                : getOptions().payeeHint();
    }

    @SuppressWarnings(
            "ReferenceEquality") // A tail is immutable, and comparing its bytes would cost as much as decoding them.
    private Options getOptions() {
        int flags = record.getInt(FLAGS) & TAIL_FLAGS;
        if (flags == 0) {
            return Options.NONE;
        }
        DecodedTail decoded = decodedTail;
        if (decoded == null || decoded.tail() != record.getTail() || decoded.flags() != flags) {
            ByteReader tail = record.createTailReader();
            decoded = new DecodedTail(
                    record.getTail(),
                    flags,
                    Options.readFrom(tail, flags),
                    (record.get(FLAGS) & RESOLVED_FLAG) == 0 ? null : ResolvedAliases.readFrom(tail));
            decodedTail = decoded;
        }
        return decoded.options();
    }

    @Override
    public String key() {
        return packedKey().toString();
    }

    private static RowHandler createHandler(boolean hold) {
        return new TransferHandler((fields, target) -> {
            parseFields(fields, hold, target);
            return (CreateTransfer) target.viewRequest(RequestFormat.INSTANCE);
        });
    }

    private static void parseFields(RequestFields fields, boolean hold, RowRecord target) {
        TransferParties parties = TransferParties.parseFields(fields);
        long amount = fields.getPositiveInteger(Field.AMOUNT);
        // 0 stands for no deadline in a claim.
        long deadlineMillis = Math.max(1, fields.getTimeMillis(Field.DEADLINE, NO_DEADLINE));
        long timeoutMillis = hold
                ? fields.getInteger(Field.TIMEOUT_MS, 1, MAX_HOLD_TIMEOUT_MILLIS)
                : fields.getIntegerOrDefault(
                        Field.TIMEOUT_MS,
                        1,
                        MAX_TIMEOUT_MILLIS,
                        deadlineMillis == NO_DEADLINE ? DEFAULT_TIMEOUT_MILLIS : MAX_TIMEOUT_MILLIS);
        String reference = parseReference(fields);
        boolean waitForOutcome = parseWaitForOutcome(fields);
        boolean hasTransactionId = fields.hasValue(Field.TRANSACTION_ID);
        PackedKey key = hasTransactionId ? TransactionIds.parseAsKey(fields) : fields.getPackedKey();
        setTerms(target, parties.payer(), key, parties.payee(), amount, timeoutMillis);
        setOptions(
                target,
                hold,
                waitForOutcome,
                new Options(
                        key.text(),
                        reference,
                        fields.hasValue(Field.CURRENCY) ? FieldParsers.parseCurrency(fields) : null,
                        TransferAttributes.of(fields.getMetadata(), fields.getBooleanOrDefault(Field.VOIDABLE, false))
                                .withIso(fields.getIsoData())
                                .withAliases(parties.aliases())
                                .withTransactionIdState(
                                        hasTransactionId ? TransactionIdState.PRESENT : TransactionIdState.NONE),
                        Response.Attestation.NONE,
                        deadlineMillis));
    }

    public static long parsePayee(RequestFields fields, long payer) {
        long payee = fields.getPositiveInteger(Field.PAYEE);
        if (payer == payee) {
            throw fields.createInvalidField(Field.PAYEE, "must differ from payer");
        }
        return payee;
    }

    public static long parseTimeoutMillis(RequestFields fields) {
        return fields.getIntegerOrDefault(Field.TIMEOUT_MS, 1, MAX_TIMEOUT_MILLIS, DEFAULT_TIMEOUT_MILLIS);
    }

    public static @Nullable String parseReference(RequestFields fields) {
        return fields.hasValue(Field.REFERENCE) ? fields.getText(Field.REFERENCE, 0, MAX_REFERENCE_LENGTH) : null;
    }

    public static boolean parseWaitForOutcome(RequestFields fields) {
        return !fields.isAlternativeSelected(Field.WAIT, "terminal", "accepted");
    }

    /** The only test for a retry, in every format. The caller has matched the key or the transaction id. */
    @Override
    public boolean isRetryOf(Response.Transfer original) {
        IsoData iso = attributes().iso();
        IsoData originalIso = original.attributes().iso();
        return original.kind() == (hold() ? TransferKind.HOLD : TransferKind.TRANSFER)
                && original.attributes().group() == null
                && attributes().aliases().equals(original.attributes().aliases())
                && (attributes().aliases().payer() != null || account() == original.payer())
                && (attributes().aliases().payee() != null || payee() == original.payee())
                && amount() == original.amount()
                // The timeout and the deadline of a pacs.008 are not part of the message.
                && (iso != null || computeDeadlineMillis(original.getStartMillis()) == original.deadlineMillis())
                && (iso == null || (originalIso != null && iso.isSamePayment(originalIso)))
                && attributes().hasTransactionId() == original.attributes().hasTransactionId()
                && Objects.equals(reference(), original.reference())
                && (currency() == null || original.currency().equals(currency()))
                && attributes().metadata().equals(original.metadata())
                && attributes().voidable() == original.attributes().voidable();
    }

    /** Returns a key that is equal for this transfer and all its retries, before and after the resolution. Its hash is part of the storage format. */
    public MessageKey toMessageKey(int participantId) {
        PartyAliases aliases = attributes().aliases();
        HashStream64 hash = Hashing.komihash5_0().hashStream();
        putParty(aliases.payer(), account(), hash);
        putParty(aliases.payee(), payee(), hash);
        hash.putLong(amount()).putString(Objects.requireNonNullElse(reference(), ""));
        IsoData iso = attributes().iso();
        if (iso != null) {
            hash.putString(String.valueOf(currency()))
                    .putString(String.valueOf(iso.uetr()))
                    .putLong(iso.detailsHash());
        }
        // A positive hash is none of the reserved ones.
        return new MessageKey(participantId, packedKey().normalize(), (hash.getAsLong() >>> 1) | 1);
    }

    private static void putParty(@Nullable AliasHash alias, long account, HashStream64 hash) {
        hash.putLong(alias == null ? 0 : alias.highBits()).putLong(alias == null ? account : alias.lowBits());
    }

    @Override
    public int getAnsweredStateMask() {
        return waitForOutcome()
                ? TransferState.TERMINAL_MASK | TransferState.HELD.getBit() | TransferState.CLAIM_OVERDUE_BIT
                : TransferState.ALL_MASK;
    }

    @Override
    public Field getAccountField() {
        return Field.PAYER;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public int getTypeCode() {
        return record.getTypeCode();
    }

    @Override
    public void copyTo(RowRecord target) {
        target.copyBodyFrom(record);
    }

    private static CreateTransfer readFields(int typeCode, RowLayout layout, Row row, ByteReader tail) {
        var copy = new RowRecord(0, layout.getColumnCount());
        copy.startRecord(typeCode, layout.getColumnCount());
        for (int column = 0; column < layout.getColumnCount(); column++) {
            copy.set(column, row.get(column));
        }
        copy.readTail(tail, tail.getRemaining());
        var request = new CreateTransfer(copy);
        // A malformed tail must fail here, not when the request is applied.
        var _ = request.getOptions();
        return request;
    }

    @Override
    public int getWeight() {
        IsoData iso = attributes().iso();
        return TransferWeights.computeWeight(
                getOptions().keyText(),
                reference(),
                attributes().metadata(),
                iso == null ? 0 : iso.estimateEncodedBytes());
    }

    @Override
    public boolean reportsDuration() {
        return !hold();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof CreateTransfer transfer && record.hasEqualBody(transfer.record);
    }

    @Override
    public int hashCode() {
        return Objects.hash(account(), packedKey());
    }

    @Override
    public String toString() {
        return "CreateTransfer[account=%d, key=%s, payee=%d, amount=%d, timeoutMillis=%d, hold=%b, waitForOutcome=%b, %s, %s]"
                .formatted(
                        account(),
                        key(),
                        payee(),
                        amount(),
                        timeoutMillis(),
                        hold(),
                        waitForOutcome(),
                        getOptions(),
                        attestation());
    }
}
