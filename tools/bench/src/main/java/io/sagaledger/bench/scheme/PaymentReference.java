package io.sagaledger.bench.scheme;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.Result;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The {@code reference} of a payment. It identifies the payment and has a checksum of its fields, so that any generator can check a
 * line about it without a lookup. The payee's bank also derives its decision from the checksum.
 *
 * @param sequence the payment's position among those of its worker
 * @param runTag tells the notices that an earlier run left undelivered from those of this run
 */
record PaymentReference(
        int generatorIndex,
        int workerIndex,
        long sequence,
        int payerBankIndex,
        int payeeBankIndex,
        int runTag,
        long checksum) {
    static final int LENGTH = 48;

    /** Fits an {@code EndToEndId}. */
    private static final int SHORT_LENGTH = 32;

    /** ISO 20022's "closed account". The cluster's own declines have other codes. */
    static final String DECLINE_CODE = "AC04";

    private static final int PAYMENTS_PER_DECLINE = 50;
    private static final int WORD_DIGITS = 16;
    private static final HexFormat HEX = HexFormat.of();
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** Returns null if {@code text} is not a reference. */
    static @Nullable PaymentReference parseReference(String text) {
        try {
            if (text.length() == SHORT_LENGTH) {
                ByteBuffer words = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
                return unpackWords(words.getLong(), words.getLong(), words.getLong());
            }
            if (text.length() != LENGTH) {
                return null;
            }
            return unpackWords(
                    HexFormat.fromHexDigitsToLong(text, 0, WORD_DIGITS),
                    HexFormat.fromHexDigitsToLong(text, WORD_DIGITS, 2 * WORD_DIGITS),
                    HexFormat.fromHexDigitsToLong(text, 2 * WORD_DIGITS, LENGTH));
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private static PaymentReference unpackWords(long identity, long parties, long checksum) {
        return new PaymentReference(
                (int) (identity >>> 56),
                (int) (identity >>> 48) & 0xFF,
                identity & ((1L << 48) - 1),
                (int) (parties >>> 48),
                (int) (parties >>> 32) & 0xFFFF,
                (int) parties,
                checksum);
    }

    PaymentReference withChecksumOf(CreateSaga saga, long metadataHash) {
        return new PaymentReference(
                generatorIndex,
                workerIndex,
                sequence,
                payerBankIndex,
                payeeBankIndex,
                runTag,
                computeChecksum(saga.payer(), saga.payee(), saga.amount(), metadataHash));
    }

    boolean matchesFields(Result line) {
        return checksum == computeChecksum(line.payer, line.payee, line.amount, line.metadataHash);
    }

    boolean isDeclined() {
        return Long.remainderUnsigned(checksum, PAYMENTS_PER_DECLINE) == 0;
    }

    /** A bank that pulls draws one delay per line. It follows from the checksum, so all generators know it. */
    long computePullDelayNanos() {
        return BankWorker.drawDelayNanos(new SplittableRandom(checksum));
    }

    String formatText() {
        return HEX.toHexDigits(packIdentity()) + HEX.toHexDigits(packParties()) + HEX.toHexDigits(checksum);
    }

    String formatShortText() {
        return Base64.getUrlEncoder()
                .encodeToString(ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(packIdentity())
                        .putLong(packParties())
                        .putLong(checksum)
                        .array());
    }

    private long computeChecksum(long payer, long payee, long amount, long metadataHash) {
        return HASHER.hashLongLongToLong(
                HASHER.hashLongLongLongToLong(packIdentity(), packParties(), metadataHash),
                HASHER.hashLongLongLongToLong(payer, payee, amount));
    }

    private long packIdentity() {
        return ((long) generatorIndex << 56) | ((long) workerIndex << 48) | sequence;
    }

    private long packParties() {
        return ((long) payerBankIndex << 48) | ((long) payeeBankIndex << 32) | Integer.toUnsignedLong(runTag);
    }
}
