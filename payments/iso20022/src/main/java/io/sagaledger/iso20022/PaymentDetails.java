package io.sagaledger.iso20022;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.iso20022.schema.DetailsSchema;
import io.sagaledger.iso20022.schema.ElementType.Complex;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a credit transfer that only its receiver needs: parties, accounts, purpose and remittance. They are opaque to the platform.
 * {@link io.sagaledger.iso20022.schema.DetailsSchema} defines the encoding.
 */
public final class PaymentDetails {
    public static final int MAX_SIZE_BYTES = 16 * 1024;

    static final int REMITTANCE_LINE_LENGTH = 140;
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

    /** Returns the details of a payment that has only {@code text} as its unstructured remittance. */
    public static PaymentDetails ofRemittance(String text) {
        if (text.isEmpty()) {
            return EMPTY;
        }
        int index = DetailsSchema.TRANSACTION.findIndex("RmtInf");
        var remittance =
                (Complex) DetailsSchema.TRANSACTION.children().get(index).type();
        var writer = new ByteWriter();
        writer.writeByte(index);
        for (int start = 0; start < text.length(); ) {
            int end = text.offsetByCodePoints(
                    start, Math.min(REMITTANCE_LINE_LENGTH, text.codePointCount(start, text.length())));
            writer.writeByte(remittance.findIndex("Ustrd"));
            writer.writeString(text.substring(start, end));
            start = end;
        }
        writer.writeByte(DetailsSchema.END_OF_CHILDREN);
        return new PaymentDetails(writer.toByteArray());
    }

    public int getSizeBytes() {
        return bytes.length;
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
