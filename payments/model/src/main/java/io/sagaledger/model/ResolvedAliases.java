package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The attestations of a transfer's {@link PartyAliases}. That of a party without an alias, or with an unknown one, is absent. */
public record ResolvedAliases(Response.AliasAttestation payer, Response.AliasAttestation payee) {
    public void writeTo(ByteWriter writer) {
        payer.writeFields(writer);
        payee.writeFields(writer);
    }

    public static ResolvedAliases readFrom(ByteReader reader) {
        return new ResolvedAliases(
                Response.AliasAttestation.readFields(reader), Response.AliasAttestation.readFields(reader));
    }
}
