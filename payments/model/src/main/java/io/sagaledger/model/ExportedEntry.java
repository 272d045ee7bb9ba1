package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** An entry with its account. {@code participant} is null for an account of the operator. */
public record ExportedEntry(long account, @Nullable String participant, String currency, AccountEntry entry) {
    public ExportedEntry withEntry(AccountEntry newEntry) {
        return new ExportedEntry(account, participant, currency, newEntry);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeNullableString(participant);
        writer.writeString(currency);
        entry.writeTo(writer);
    }

    static ExportedEntry readFrom(ByteReader reader) {
        return new ExportedEntry(
                reader.readVarLong(), reader.readNullableString(), reader.readString(), AccountEntry.readFrom(reader));
    }
}
