package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a participant exchanges messages with the platform.
 *
 * @param pull whether it reads them from message streams instead of having them posted to its URLs
 * @param pullsDebits whether it approves debits through its streams; false unless {@code pull}
 * @param pullsCredits the same for credits
 * @param available false while it is signed off
 * @param iso20022 whether its lines have ISO 20022 documents; false unless {@code pull}
 * @param bic its name in ISO 20022 messages, of 11 characters
 */
public record Delivery(
        boolean pull,
        boolean pullsDebits,
        boolean pullsCredits,
        int maxStreams,
        boolean available,
        boolean iso20022,
        @Nullable String bic) {
    public static final int DEFAULT_MAX_STREAMS = 8;
    public static final int MAX_STREAMS_LIMIT = 64;
    public static final Delivery DEFAULT = new Delivery(false, false, false, DEFAULT_MAX_STREAMS, true);

    private static final String PUSH = "push";
    private static final String PULL = "pull";
    private static final String JSON = "json";
    private static final String ISO_20022 = "iso20022";

    public Delivery(boolean pull, boolean pullsDebits, boolean pullsCredits, int maxStreams, boolean available) {
        this(pull, pullsDebits, pullsCredits, maxStreams, available, false, null);
    }

    /** Null leaves a value unchanged. */
    public record Change(
            @Nullable Boolean pull,
            @Nullable Boolean approvesDebits,
            @Nullable Boolean approvesCredits,
            @Nullable Integer maxStreams,
            @Nullable Boolean iso20022,
            Patch<String> bic) {
        public static final Change NONE = new Change(null, null, null, null);

        public Change(
                @Nullable Boolean pull,
                @Nullable Boolean approvesDebits,
                @Nullable Boolean approvesCredits,
                @Nullable Integer maxStreams) {
            this(pull, approvesDebits, approvesCredits, maxStreams, null, Patch.ofAbsent());
        }

        /** A field that is null selects its default. */
        public static Change parseFields(RequestFields fields) {
            int maxStreams =
                    (int) fields.getIntegerOrDefault(Field.MAX_STREAMS, 1, MAX_STREAMS_LIMIT, DEFAULT_MAX_STREAMS);
            return new Change(
                    fields.isPresent(Field.DELIVERY) ? fields.isAlternativeSelected(Field.DELIVERY, PUSH, PULL) : null,
                    parseFlag(fields, Field.APPROVES_DEBITS),
                    parseFlag(fields, Field.APPROVES_CREDITS),
                    fields.isPresent(Field.MAX_STREAMS) ? maxStreams : null,
                    fields.isPresent(Field.MESSAGE_FORMAT)
                            ? fields.isAlternativeSelected(Field.MESSAGE_FORMAT, JSON, ISO_20022)
                            : null,
                    fields.getPatch(Field.BIC, () -> parseBic(fields)));
        }

        private static String parseBic(RequestFields fields) {
            String bic = Bics.normalizeBic(fields.getString(Field.BIC).strip().toUpperCase(Locale.ROOT));
            if (bic == null) {
                throw fields.createInvalidField(Field.BIC, "must be a BIC of 8 or 11 characters, such as NORTDEFF");
            }
            return bic;
        }

        private static @Nullable Boolean parseFlag(RequestFields fields, Field field) {
            return fields.isPresent(field) ? fields.getBooleanOrDefault(field, false) : null;
        }

        /** A role that this change does not name stays approved, so that a switch to pull drops no notice. */
        public Delivery applyTo(Settings.Participant current) {
            Delivery previous = current.delivery();
            boolean pulls = Objects.requireNonNullElse(pull, previous.pull() || Boolean.TRUE.equals(iso20022));
            return new Delivery(
                    pulls,
                    pulls && Objects.requireNonNullElse(approvesDebits, current.approvesRole(ApprovalRole.PAYER)),
                    pulls && Objects.requireNonNullElse(approvesCredits, current.approvesRole(ApprovalRole.PAYEE)),
                    Objects.requireNonNullElse(maxStreams, previous.maxStreams()),
                    previous.available(),
                    Objects.requireNonNullElse(iso20022, previous.iso20022()),
                    bic.applyTo(previous.bic()));
        }

        /** Returns a problem if the URLs of {@code changed} contradict this change, or would end an approval that it does not name. */
        public Response.@Nullable Problem findConflict(Settings.Participant current, Settings.Participant changed) {
            if (changed.delivery().iso20022() && !changed.pullsMessages()) {
                return new Response.Problem(ErrorCode.CONFLICT, "delivery=push needs message_format=json");
            }
            for (ApprovalRole role : ApprovalRole.values()) {
                boolean payer = role == ApprovalRole.PAYER;
                Boolean requested = payer ? approvesDebits : approvesCredits;
                boolean approves = changed.approvesRole(role);
                boolean conflicts = requested == null
                        ? current.pullsMessages() && current.approvesRole(role) && !approves
                        : requested != approves;
                if (conflicts) {
                    return new Response.Problem(
                            ErrorCode.CONFLICT,
                            "with delivery=push, %s=%b needs %s to be %s"
                                    .formatted(
                                            (payer ? Field.APPROVES_DEBITS : Field.APPROVES_CREDITS).getName(),
                                            !approves,
                                            (payer ? Field.APPROVAL_URL : Field.CREDIT_APPROVAL_URL).getName(),
                                            approves ? "null" : "set"));
                }
            }
            return null;
        }

        public void writeTo(ByteWriter writer) {
            writeFlag(pull, writer);
            writeFlag(approvesDebits, writer);
            writeFlag(approvesCredits, writer);
            writer.writeNullable(maxStreams, (count, target) -> target.writeVarLong(count));
            writeFlag(iso20022, writer);
            bic.writeTo(writer, (value, target) -> target.writeString(value));
        }

        private static void writeFlag(@Nullable Boolean flag, ByteWriter writer) {
            writer.writeNullable(flag, (value, target) -> target.writeBoolean(value));
        }

        public static Change readFrom(ByteReader reader) {
            return new Change(
                    reader.readNullable(ByteReader::readBoolean),
                    reader.readNullable(ByteReader::readBoolean),
                    reader.readNullable(ByteReader::readBoolean),
                    reader.readNullable(ByteReader::readVarInt),
                    reader.readNullable(ByteReader::readBoolean),
                    Patch.readFrom(reader, ByteReader::readString));
        }
    }

    /** Returns the value of the field {@code delivery}. */
    public static String formatMode(boolean pull) {
        return pull ? PULL : PUSH;
    }

    /** Returns the value of the field {@code message_format}. */
    public static String formatMessageFormat(boolean iso20022) {
        return iso20022 ? ISO_20022 : JSON;
    }

    public Delivery withAvailable(boolean newAvailable) {
        return new Delivery(pull, pullsDebits, pullsCredits, maxStreams, newAvailable, iso20022, bic);
    }

    void writeTo(ByteWriter writer) {
        writer.writeBoolean(pull);
        writer.writeBoolean(pullsDebits);
        writer.writeBoolean(pullsCredits);
        writer.writeVarLong(maxStreams);
        writer.writeBoolean(available);
        writer.writeBoolean(iso20022);
        writer.writeNullableString(bic);
    }

    static Delivery readFrom(ByteReader reader) {
        return new Delivery(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readNullableString());
    }
}
