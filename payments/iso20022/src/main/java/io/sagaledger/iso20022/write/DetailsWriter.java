package io.sagaledger.iso20022.write;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.iso20022.PaymentDetails;
import io.sagaledger.iso20022.schema.DetailsSchema;
import io.sagaledger.iso20022.schema.ElementType.Child;
import io.sagaledger.iso20022.schema.ElementType.Complex;
import io.sagaledger.iso20022.schema.ElementType.Kind;
import io.sagaledger.iso20022.schema.ElementType.Simple;

/** Writes the elements of one {@link PaymentDetails}. The caller requests each in the order of {@link DetailsSchema}, between its own elements. */
final class DetailsWriter {
    private final XmlOutput output;
    private final ByteReader input;
    private int nextIndex;

    DetailsWriter(XmlOutput output, PaymentDetails details) {
        this.output = output;
        this.input = new ByteReader(details.toByteArray());
        advanceIndex();
    }

    /** Returns false if the details have no element {@code name}. */
    boolean writeIfPresent(String name) {
        if (nextIndex == DetailsSchema.END_OF_CHILDREN
                || !getChild(DetailsSchema.TRANSACTION, nextIndex).name().equals(name)) {
            return false;
        }
        writeElement(getChild(DetailsSchema.TRANSACTION, nextIndex));
        advanceIndex();
        return true;
    }

    void checkAllWritten() {
        if (nextIndex != DetailsSchema.END_OF_CHILDREN) {
            throw new MalformedDataException("Payment details have index=%d out of order".formatted(nextIndex));
        }
    }

    private void advanceIndex() {
        nextIndex = input.hasRemaining() ? input.readByte() : DetailsSchema.END_OF_CHILDREN;
    }

    private void writeElement(Child child) {
        switch (child.type()) {
            case Simple simple ->
                output.writeText(
                        child.name(), simple.kind() == Kind.AMOUNT ? input.readString() : null, input.readString());
            case Complex complex -> {
                output.startElement(child.name());
                for (int index = input.readByte(); index != DetailsSchema.END_OF_CHILDREN; index = input.readByte()) {
                    writeElement(getChild(complex, index));
                }
                output.endElement();
            }
        }
    }

    private static Child getChild(Complex type, int index) {
        if (index >= type.children().size()) {
            throw new MalformedDataException("Payment details have index=%d in a type with %d children"
                    .formatted(index, type.children().size()));
        }
        return type.children().get(index);
    }
}
