package io.sagaledger.bench.scheme;

import io.netty.buffer.ByteBuf;
import io.sagaledger.bench.check.Outcome;

/**
 * A line that a bank has received, as the generator that sent the payment learns of it.
 *
 * @param delayNanos what an endpoint drew for a request, and otherwise 0
 */
record ReceiptReport(
        int workerIndex,
        long sequence,
        PaymentRecords.Receipt receipt,
        Outcome outcome,
        boolean mayRepeat,
        long delayNanos) {
    static final int BYTES = 17;

    private static final PaymentRecords.Receipt[] RECEIPTS = PaymentRecords.Receipt.values();
    private static final long NANOS_PER_MICROSECOND = 1000;

    static ReceiptReport readFrom(ByteBuf input) {
        return new ReceiptReport(
                input.readUnsignedByte(),
                input.readUnsignedInt() << Short.SIZE | input.readUnsignedShort(),
                RECEIPTS[input.readByte()],
                Outcome.fromBits(input.readInt()),
                input.readBoolean(),
                input.readInt() * NANOS_PER_MICROSECOND);
    }

    void writeTo(ByteBuf output) {
        output.writeByte(workerIndex)
                .writeInt((int) (sequence >>> Short.SIZE))
                .writeShort((short) sequence)
                .writeByte(receipt.ordinal())
                .writeInt(outcome.toBits())
                .writeBoolean(mayRepeat)
                .writeInt((int) (delayNanos / NANOS_PER_MICROSECOND));
    }
}
