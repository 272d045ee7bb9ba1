package io.sagaledger.bench.client;

import org.jspecify.annotations.Nullable;

/** The fields that the generator reads from a response of any type. An absent field keeps its initial value. */
public final class Result {
    /** The status of an attempt that got no answer. Its outcome is unknown. */
    public static final int NO_RESPONSE = 0;

    public static final int OK = 200;
    public static final int NOT_FOUND = 404;
    public static final int CONFLICT = 409;
    public static final int ARCHIVE_UNAVAILABLE = 424;
    public static final int OVERLOADED = 429;
    public static final int NO_QUORUM = 503;
    public static final int OUTCOME_UNKNOWN = 504;

    private static final long NO_METADATA_HASH = JsonLineReader.hashBytes(new byte[] {'{', '}'}, 0, 2);

    public int status = NO_RESPONSE;
    public String code = "";
    public String detail = "";

    public String transferId = "";
    public SagaState state = SagaState.NONE;
    public String reason = "";
    public long payer;
    public long payee;
    public long amount;
    public long fee;
    public long capturedAmount;
    public String reasonCode = "";
    public String reference = "";

    /** The {@code transaction_id}, or the {@code OrgnlTxId} of a pacs.002. */
    public String txId = "";

    /** The ISO 20022 message of a request or a notice. */
    public String document = "";

    /** {@link JsonLineReader#hashBytes} of the metadata's JSON text. */
    public long metadataHash = NO_METADATA_HASH;

    /** The type and the epoch are only set for a request or notice to a bank. */
    public MessageType type = MessageType.NONE;

    public long epoch;

    /** Only set for the first line of a message stream, and for the answer to an acknowledgement. */
    public String streamId = "";
    /** The step times are only set for a transfer with steps. */
    public String firstStepTime = "";

    public String acceptStepTime = "";
    public String lastStepTime = "";

    public long balance;
    public long held;
    public long sequence;

    public int entryCount;
    public long newestEntrySequence;
    /** True if the sequences in a page of entries do not descend in steps of 1. */
    public boolean hasEntryGap;

    public @Nullable String nextCursor;

    long batchIndex = -1;
    /** Only set when the history is recorded. */
    byte @Nullable [] rawBody;

    /** Returns true if the cluster refused the request or did not answer it. */
    public boolean isUnavailable() {
        return isRefusal() || status == NO_RESPONSE || status == NO_QUORUM || status == OUTCOME_UNKNOWN;
    }

    /** Returns true if a working node refused this attempt, which therefore has no effect. */
    boolean isRefusal() {
        return status == OVERLOADED || status == ARCHIVE_UNAVAILABLE;
    }

    @Override
    public String toString() {
        if (type != MessageType.NONE) {
            return "type=%s id=%s epoch=%d payer=%d payee=%d amount=%d"
                    .formatted(type, transferId, epoch, payer, payee, amount);
        }
        if (status != OK) {
            return "status=%d code=%s detail=%s".formatted(status, code, detail);
        }
        if (state == SagaState.NONE) {
            return "balance=%d held=%d sequence=%d".formatted(balance, held, sequence);
        }
        return "id=%s state=%s reason=%s payer=%d payee=%d amount=%d captured_amount=%d fee=%d"
                .formatted(transferId, state, reason, payer, payee, amount, capturedAmount, fee);
    }
}
