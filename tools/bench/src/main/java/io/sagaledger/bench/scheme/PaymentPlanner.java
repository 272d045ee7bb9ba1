package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreatePayment;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.client.JsonLineReader;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.load.CounterRandom;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.jspecify.annotations.Nullable;

/** Computes each payment of one worker from the seed and its sequence alone, so that no request is stored. Not thread-safe. */
final class PaymentPlanner {
    static final int MAX_REQUEST_SIZE = 10;
    static final double MEAN_REQUEST_SIZE = (1 + MAX_REQUEST_SIZE) / 2.0;

    /** Each block of this many sequences has one request of each size, so a payment's request follows from its sequence. */
    private static final int BLOCK_SIZE = MAX_REQUEST_SIZE * (1 + MAX_REQUEST_SIZE) / 2;

    /** Each is coprime with the number of sizes. */
    private static final int[] SIZE_STRIDES = {1, 3, 7, 9};

    static final long MIN_AMOUNT = 100;
    static final long MAX_AMOUNT = 2_000;

    /** With the keys and the reference, the two values of the metadata make 200 B. */
    private static final int END_TO_END_ID_BYTES = 32;

    private static final int REMITTANCE_BYTES = 97;
    private static final String METADATA_TEMPLATE = "{\"end_to_end_id\":\"%s\",\"remittance\":\"%s\"}"
            .formatted("#".repeat(END_TO_END_ID_BYTES), "*".repeat(REMITTANCE_BYTES));
    private static final byte[] METADATA_BYTES = METADATA_TEMPLATE.getBytes(StandardCharsets.US_ASCII);
    private static final int END_TO_END_ID_OFFSET = METADATA_TEMPLATE.indexOf('#');
    private static final int REMITTANCE_OFFSET = METADATA_TEMPLATE.indexOf('*');
    private static final byte[] ID_ALPHABET = "0123456789ABCDEF".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] NO_METADATA = "{}".getBytes(StandardCharsets.US_ASCII);
    static final byte[] REMITTANCE_TEXT = generateRemittanceText();

    /** The payments that one HTTP request carries. */
    record Request(long firstSequence, int paymentCount, Bank payerBank) {}

    record Payment(PaymentReference reference, ApiRequest request) {}

    private final SchemeConfig config;
    private final int workerIndex;
    private final @Nullable IsoPayments isoPayments;
    private final long streamIndex;
    private final CounterRandom random = new CounterRandom();
    private final DiscreteSampler payerBankSampler;
    private final DiscreteSampler payeeBankSampler;

    PaymentPlanner(SchemeConfig config, int workerIndex) {
        this.config = config;
        this.workerIndex = workerIndex;
        isoPayments = config.iso20022() ? new IsoPayments(config) : null;
        streamIndex = 3
                * ((long) workerIndex * GeneratorGroup.MAX_COUNT
                        + config.group().index());
        payerBankSampler = AliasMethodDiscreteSampler.of(random, config.computePayerShares(workerIndex));
        payeeBankSampler = AliasMethodDiscreteSampler.of(
                random,
                config.population().getBanks().stream().mapToDouble(Bank::share).toArray());
    }

    boolean plansIsoMessages() {
        return isoPayments != null;
    }

    /** Returns the request that has the payment with this sequence. */
    Request planRequest(long sequence) {
        long firstSequence = sequence - sequence % BLOCK_SIZE;
        random.moveTo(config.seed(), streamIndex, firstSequence);
        int stride = SIZE_STRIDES[random.nextInt(SIZE_STRIDES.length)];
        int paymentCount = 1 + random.nextInt(MAX_REQUEST_SIZE);
        while (firstSequence + paymentCount <= sequence) {
            firstSequence += paymentCount;
            paymentCount = 1 + (paymentCount - 1 + stride) % MAX_REQUEST_SIZE;
        }
        random.moveTo(config.seed(), streamIndex + 1, firstSequence);
        return new Request(firstSequence, paymentCount, config.getBank(payerBankSampler.sample()));
    }

    /** Returns the transfer of a payment, without the cost of its text. */
    CreateSaga planSaga(Bank payerBank, long sequence) {
        return planSaga(payerBank, selectPayeeBank(sequence));
    }

    Payment planPayment(Bank payerBank, long sequence) {
        Bank payeeBank = selectPayeeBank(sequence);
        CreateSaga saga = planSaga(payerBank, payeeBank);
        byte[] metadata = isoPayments == null ? generateMetadata() : NO_METADATA;
        PaymentReference reference = new PaymentReference(
                        config.group().index(),
                        workerIndex,
                        sequence,
                        payerBank.index(),
                        payeeBank.index(),
                        (int) config.group().runId(),
                        0)
                .withChecksumOf(saga, JsonLineReader.hashBytes(metadata, 0, metadata.length));
        if (isoPayments != null) {
            return new Payment(reference, isoPayments.createPayment(saga, reference));
        }
        return new Payment(
                reference,
                new CreatePayment(
                        saga,
                        reference.formatText(),
                        metadata,
                        config.sendsTransactionIds() || config.aliases() == AliasUsage.BOTH,
                        config.aliases() == AliasUsage.BOTH,
                        config.aliases() != AliasUsage.NONE));
    }

    /** Selects the bank of a read as those of the requests are selected. */
    Bank selectReadingBank(long readIndex) {
        random.moveTo(config.seed(), streamIndex + 1, -1 - readIndex);
        return config.getBank(payerBankSampler.sample());
    }

    private Bank selectPayeeBank(long sequence) {
        random.moveTo(config.seed(), streamIndex + 2, sequence);
        return config.getBank(payeeBankSampler.sample());
    }

    private CreateSaga planSaga(Bank payerBank, Bank payeeBank) {
        String uuid = random.nextKey(config.group().runId());
        String key = config.iso20022() ? uuid.replace("-", "") : uuid;
        // Zipf with exponent 1, in its continuous form, which needs no sampler per bank.
        long payee = payeeBank.accounts().firstId()
                + (long) Math.pow(payeeBank.accounts().count() + 1.0, random.nextDouble())
                - 1;
        long payer;
        do {
            payer = payerBank.accounts().firstId()
                    + random.nextInt(payerBank.accounts().count());
        } while (payer == payee);
        return new CreateSaga(
                SagaMode.WAIT_TERMINAL, key, payer, payee, random.nextLong(MIN_AMOUNT, MAX_AMOUNT + 1), 0);
    }

    private byte[] generateMetadata() {
        byte[] metadata = METADATA_BYTES.clone();
        long bits = 0;
        for (int index = 0; index < END_TO_END_ID_BYTES; index++) {
            bits = index % (Long.SIZE / 4) == 0 ? random.nextLong() : bits >>> 4;
            metadata[END_TO_END_ID_OFFSET + index] = ID_ALPHABET[(int) bits & 0xF];
        }
        System.arraycopy(
                REMITTANCE_TEXT,
                random.nextInt(REMITTANCE_TEXT.length - REMITTANCE_BYTES),
                metadata,
                REMITTANCE_OFFSET,
                REMITTANCE_BYTES);
        return metadata;
    }

    /** Words and numbers, which compress about as well as what customers write. */
    private static byte[] generateRemittanceText() {
        List<String> words = List.of(
                "Invoice",
                "order",
                "rent for flat",
                "customer no.",
                "contract",
                "salary",
                "thank you",
                "Ref",
                "policy",
                "instalment");
        var textRandom = new SplittableRandom(1);
        var text = new StringBuilder();
        while (text.length() < 1 << 20) {
            text.append(words.get(textRandom.nextInt(words.size())))
                    .append(' ')
                    .append(textRandom.nextInt(1_000_000))
                    .append(' ');
        }
        return text.toString().getBytes(StandardCharsets.US_ASCII);
    }
}
