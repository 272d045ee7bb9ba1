package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Response;

/** The claim of {@code transactionId} that a transfer holds. Its anchor time is the start of that transfer. */
public record HeldClaim(PackedKey transactionId, Response.Claim claim) {
    public static HeldClaim readFrom(ByteReader reader) {
        return new HeldClaim(PackedKey.readFrom(reader), Response.Claim.readFields(reader));
    }

    public void writeTo(ByteWriter writer) {
        transactionId.writeTo(writer);
        claim.writeFields(writer);
    }

    public HeldClaim withVersion(int version) {
        return new HeldClaim(
                transactionId,
                new Response.Claim(claim.participantId(), claim.account(), claim.anchorMillis(), version));
    }
}
