package io.sagaledger.bench.client;

import org.jspecify.annotations.Nullable;

/** A request of the public API. Each describes itself once, and an encoder turns it into a batch line or an HTTP request. */
public sealed interface ApiRequest {
    String ACCOUNTS_PATH = "/v1/accounts";
    String TRANSFERS_PATH = "/v1/transfers";
    long NO_ACCOUNT = 0;

    void writeTo(RequestEncoder encoder);

    /** Returns the account whose shard executes the request, or {@link #NO_ACCOUNT} if the request names none. */
    default long getRoutingAccount() {
        return NO_ACCOUNT;
    }

    /** A limit of 0 is omitted. */
    record CreateAccount(
            long id,
            String currency,
            @Nullable String participant,
            long openingBalance,
            long perTransferLimit,
            long dailyLimit)
            implements ApiRequest {
        @Override
        public long getRoutingAccount() {
            return id;
        }

        @Override
        public void writeTo(RequestEncoder encoder) {
            JsonBuffer body = encoder.startPost("create_account", ACCOUNTS_PATH);
            body.addField("id", id).addField("currency", currency).addField("opening_balance", openingBalance);
            if (participant != null) {
                body.addField("participant", participant);
            }
            if (perTransferLimit != 0) {
                body.startObject("limits")
                        .addField("per_transfer", perTransferLimit)
                        .addField("daily", dailyLimit)
                        .endObject();
            }
        }
    }

    record CreateIban(long account) implements ApiRequest {
        @Override
        public void writeTo(RequestEncoder encoder) {
            addIban(encoder.startPost("create_alias", "/v1/aliases"), account).addField("account", account);
        }
    }

    private static JsonBuffer addIban(JsonBuffer body, long account) {
        return body.addConstantField("type", "iban").addConstantField("value", Ibans.formatIban(account));
    }

    private static void addParty(JsonBuffer body, String idField, String aliasField, long account, boolean byIban) {
        if (byIban) {
            addIban(body.startObject(aliasField), account).endObject();
        } else {
            body.addField(idField, account);
        }
    }

    /** How a saga is created, and when the node answers. */
    enum SagaMode {
        WAIT_TERMINAL,
        WAIT_ACCEPTED,
        HOLD
    }

    /** Creates a transfer or a hold. A {@code timeoutMillis} of 0 selects the server's default. */
    record CreateSaga(SagaMode mode, String key, long payer, long payee, long amount, long timeoutMillis)
            implements ApiRequest {
        @Override
        public long getRoutingAccount() {
            return payer;
        }

        @Override
        public void writeTo(RequestEncoder encoder) {
            writeFields(encoder, false, false, false);
        }

        private JsonBuffer writeFields(
                RequestEncoder encoder, boolean hasTransactionId, boolean payerByIban, boolean payeeByIban) {
            JsonBuffer body = mode == SagaMode.HOLD
                    ? encoder.startPost("create_hold", "/v1/holds")
                    : encoder.startPost("create_transfer", TRANSFERS_PATH);
            if (hasTransactionId) {
                body.addField("transaction_id", key);
            } else {
                encoder.setIdempotencyKey(key);
            }
            addParty(body, "payer", "payer_alias", payer, payerByIban);
            addParty(body, "payee", "payee_alias", payee, payeeByIban);
            body.addField("amount", amount);
            if (timeoutMillis != 0) {
                body.addField("timeout_ms", timeoutMillis);
            }
            if (mode == SagaMode.WAIT_ACCEPTED) {
                encoder.addParameter("wait", "accepted");
            }
            return body;
        }
    }

    /** A transfer with a reference, and with {@code metadataJson} as its metadata. */
    @SuppressWarnings("ArrayRecordComponent") // No instance is compared.
    record CreatePayment(
            CreateSaga saga,
            String reference,
            byte[] metadataJson,
            boolean hasTransactionId,
            boolean payerByIban,
            boolean payeeByIban)
            implements ApiRequest {
        @Override
        public long getRoutingAccount() {
            return saga.payer();
        }

        @Override
        public void writeTo(RequestEncoder encoder) {
            saga.writeFields(encoder, hasTransactionId, payerByIban, payeeByIban)
                    .addConstantField("reference", reference)
                    .addRawField("metadata", metadataJson);
        }

        @Override
        public String toString() {
            return saga + " with reference=" + reference;
        }
    }

    /** A transaction of an ISO 20022 message. {@link #writeTo} gives the equivalent in JSON, for the history. */
    sealed interface IsoTransaction extends ApiRequest {}

    /** A transaction of a pacs.008 that waits for its outcome. The saga's key is the {@code TxId}, and a UUID without hyphens. */
    record IsoPayment(
            CreateSaga saga,
            String endToEndId,
            String currency,
            IsoMessages.Party debtor,
            IsoMessages.Party creditor,
            String remittance)
            implements IsoTransaction {
        @Override
        public void writeTo(RequestEncoder encoder) {
            saga.writeFields(encoder, true, true, true).addConstantField("reference", endToEndId);
        }
    }

    /** A transaction of a pacs.002. A null {@code declineCode} approves. */
    record IsoVerdict(
            String transferId,
            String endToEndId,
            String txId,
            @Nullable String declineCode) implements IsoTransaction {
        @Override
        public void writeTo(RequestEncoder encoder) {
            new SubmitCreditVerdict(transferId, 0, declineCode).writeTo(encoder);
        }
    }

    /** Accepts or rejects a hold. A {@code capturedAmount} of 0 captures all of it. */
    record DecideHold(String transferId, boolean accept, long capturedAmount) implements ApiRequest {
        @Override
        public void writeTo(RequestEncoder encoder) {
            JsonBuffer body = encoder.startPost(accept ? "accept_transfer" : "reject_transfer", TRANSFERS_PATH);
            encoder.setResource(transferId, accept ? "/accept" : "/reject");
            if (accept && capturedAmount != 0) {
                body.addField("amount", capturedAmount);
            }
        }
    }

    record SubmitVerdict(String transferId, boolean approved, long epoch) implements ApiRequest {
        @Override
        public void writeTo(RequestEncoder encoder) {
            writeFields(encoder);
        }

        private JsonBuffer writeFields(RequestEncoder encoder) {
            JsonBuffer body = encoder.startPost("submit_verdict", TRANSFERS_PATH);
            encoder.setResource(transferId, "/verdict");
            return body.addField("approved", approved).addField("epoch", epoch);
        }
    }

    /** The verdict of the payee's bank. A null {@code declineCode} approves. */
    record SubmitCreditVerdict(
            String transferId, long epoch, @Nullable String declineCode) implements ApiRequest {
        @Override
        public void writeTo(RequestEncoder encoder) {
            JsonBuffer body = new SubmitVerdict(transferId, declineCode == null, epoch)
                    .writeFields(encoder)
                    .addConstantField("type", "approve_credit");
            if (declineCode != null) {
                body.addField("reason_code", declineCode);
            }
        }
    }

    record AcknowledgeMessages(String streamId, long sequence) implements ApiRequest {
        @Override
        public void writeTo(RequestEncoder encoder) {
            encoder.startPost("acknowledge_messages", "/v1/messages/acknowledgements")
                    .addField("stream", streamId)
                    .addField("sequence", sequence);
        }
    }

    record GetTransferById(String transferId) implements ApiRequest {
        @Override
        public void writeTo(RequestEncoder encoder) {
            encoder.startGet("get_transfer", TRANSFERS_PATH);
            encoder.setResource(transferId, "");
        }
    }

    record GetTransfer(long payer, String key) implements ApiRequest {
        @Override
        public long getRoutingAccount() {
            return payer;
        }

        @Override
        public void writeTo(RequestEncoder encoder) {
            encoder.startGet("get_transfer", TRANSFERS_PATH);
            encoder.addParameter("payer", payer);
            encoder.addParameter("key", key);
        }
    }

    record GetAccount(long id) implements ApiRequest {
        @Override
        public long getRoutingAccount() {
            return id;
        }

        @Override
        public void writeTo(RequestEncoder encoder) {
            encoder.startGet("get_account", ACCOUNTS_PATH);
            encoder.setResource(id, "");
        }
    }

    record ListEntries(long id, int limit, @Nullable String cursor) implements ApiRequest {
        @Override
        public long getRoutingAccount() {
            return id;
        }

        @Override
        public void writeTo(RequestEncoder encoder) {
            encoder.startGet("list_entries", ACCOUNTS_PATH);
            encoder.setResource(id, "/entries");
            encoder.addParameter("limit", limit);
            if (cursor != null) {
                encoder.addParameter("cursor", cursor);
            }
        }
    }
}
