package io.sagaledger.iso20022;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a credit transfer that only its receiver needs: parties, accounts, purpose and remittance. They are opaque to the platform.
 * {@link io.sagaledger.iso20022.schema.DetailsSchema} defines the encoding.
 */
public final class PaymentDetails {
    public static final int MAX_SIZE_BYTES = 16 * 1024;
    /** The details of a payment that did not arrive as a pacs.008. */
    public static final PaymentDetails EMPTY = new PaymentDetails(new byte[0]);

    private final byte[] bytes;

    private PaymentDetails(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Copies an encoding that {@link #toByteArray} returned. Bytes from a client are no valid argument, because they bypass validation. */
    public static PaymentDetails copyOf(byte[] source, int offset, int length) {
        return new PaymentDetails(Arrays.copyOfRange(source, offset, offset + length));
    }

    public byte[] toByteArray() {
        return bytes.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PaymentDetails details && Arrays.equals(bytes, details.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Omits the content, which is personal data. */
    @Override
    public String toString() {
        return "PaymentDetails[" + bytes.length + " bytes]";
    }
}
