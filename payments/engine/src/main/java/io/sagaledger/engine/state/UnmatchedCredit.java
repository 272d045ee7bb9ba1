package io.sagaledger.engine.state;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Losses;

/** A credit that only one of its two shards knows, with what the payer's shard needs to complete a saga from it. */
public record UnmatchedCredit(Losses.Transfer transfer, int payeeParticipantId) {
    public static UnmatchedCredit readFrom(ByteReader reader) {
        return new UnmatchedCredit(Losses.Transfer.readFrom(reader), (int) reader.readSignedVarLong());
    }

    public void writeTo(ByteWriter writer) {
        transfer.writeTo(writer);
        writer.writeSignedVarLong(payeeParticipantId);
    }
}
