package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.Principal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The immutable cluster-wide settings. Every shard holds a copy.
 *
 * @param participants by name
 * @param tokens by the hexadecimal SHA-256 hash of the secret
 * @param fees by currency
 * @param properties values that the ledger does not interpret, such as shard placement
 */
public record Settings(
        long version,
        Map<String, Participant> participants,
        Map<String, Principal> tokens,
        Map<String, FeeSchedule> fees,
        Map<String, String> properties)
        implements MachineSettings {
    public static final Settings EMPTY = new Settings(0, Map.of(), Map.of(), Map.of(), Map.of());

    /** A member bank. Ids start at 1. */
    public record Participant(int id, String name, @Nullable String approvalUrl, String signingSecret) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(id);
            writer.writeString(name);
            writer.writeNullableString(approvalUrl);
            writer.writeString(signingSecret);
        }

        /** Omits the signing secret, and the URL, which can contain a credential. */
        @Override
        public String toString() {
            return "Participant[id=%d, name=%s]".formatted(id, name);
        }

        static Participant readFrom(ByteReader reader) {
            return new Participant(
                    reader.readVarInt(), reader.readString(), reader.readNullableString(), reader.readString());
        }
    }

    public record FeeSchedule(long fixed, int basisPoints) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(fixed);
            writer.writeVarLong(basisPoints);
        }

        static FeeSchedule readFrom(ByteReader reader) {
            return new FeeSchedule(reader.readVarLong(), reader.readVarInt());
        }
    }

    /** Writes the maps in key order, so equal settings have equal bytes. */
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(version);
        writer.writeMap(participants, Participant::writeTo);
        writer.writeMap(tokens, Principal::writeTo);
        writer.writeMap(fees, FeeSchedule::writeTo);
        writer.writeMap(properties, (value, target) -> target.writeString(value));
    }

    public static Settings readFrom(ByteReader reader) {
        return new Settings(
                reader.readVarLong(),
                reader.readMap(Participant::readFrom),
                reader.readMap(Principal::readFrom),
                reader.readMap(FeeSchedule::readFrom),
                reader.readMap(ByteReader::readString));
    }
}
