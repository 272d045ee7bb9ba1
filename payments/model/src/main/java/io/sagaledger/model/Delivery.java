package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a participant receives its approval requests and notices.
 *
 * @param pull whether it reads them from message streams instead of having them posted to its URLs
 * @param pullsDebits whether it approves debits through its streams; false unless {@code pull}
 * @param pullsCredits the same for credits
 * @param available false while it is signed off
 */
public record Delivery(boolean pull, boolean pullsDebits, boolean pullsCredits, int maxStreams, boolean available) {
    public static final int DEFAULT_MAX_STREAMS = 8;
    public static final int MAX_STREAMS_LIMIT = 64;
    public static final Delivery DEFAULT = new Delivery(false, false, false, DEFAULT_MAX_STREAMS, true);

    private static final String PUSH = "push";
    private static final String PULL = "pull";

    /** Null leaves a value unchanged. */
    public record Change(
            @Nullable Boolean pull,
            @Nullable Boolean approvesDebits,
            @Nullable Boolean approvesCredits,
            @Nullable Integer maxStreams) {
        public static final Change NONE = new Change(null, null, null, null);

        /** A field that is null selects its default. */
        public static Change parseFields(RequestFields fields) {
            int maxStreams =
                    (int) fields.getIntegerOrDefault(Field.MAX_STREAMS, 1, MAX_STREAMS_LIMIT, DEFAULT_MAX_STREAMS);
            return new Change(
                    fields.isPresent(Field.DELIVERY) ? fields.isAlternativeSelected(Field.DELIVERY, PUSH, PULL) : null,
                    parseFlag(fields, Field.APPROVES_DEBITS),
                    parseFlag(fields, Field.APPROVES_CREDITS),
                    fields.isPresent(Field.MAX_STREAMS) ? maxStreams : null);
        }

        private static @Nullable Boolean parseFlag(RequestFields fields, Field field) {
            return fields.isPresent(field) ? fields.getBooleanOrDefault(field, false) : null;
        }

        /** A role that this change does not name stays approved, so that a switch to pull drops no notice. */
        public Delivery applyTo(Settings.Participant current) {
            Delivery previous = current.delivery();
            boolean pulls = Objects.requireNonNullElse(pull, previous.pull());
            return new Delivery(
                    pulls,
                    pulls && Objects.requireNonNullElse(approvesDebits, current.approvesRole(ApprovalRole.PAYER)),
                    pulls && Objects.requireNonNullElse(approvesCredits, current.approvesRole(ApprovalRole.PAYEE)),
                    Objects.requireNonNullElse(maxStreams, previous.maxStreams()),
                    previous.available());
        }

        /** Returns a problem if the URLs of {@code changed} contradict this change, or would end an approval that it does not name. */
        public Response.@Nullable Problem findConflict(Settings.Participant current, Settings.Participant changed) {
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
        }

        private static void writeFlag(@Nullable Boolean flag, ByteWriter writer) {
            writer.writeNullable(flag, (value, target) -> target.writeBoolean(value));
        }

        public static Change readFrom(ByteReader reader) {
            return new Change(
                    reader.readNullable(ByteReader::readBoolean),
                    reader.readNullable(ByteReader::readBoolean),
                    reader.readNullable(ByteReader::readBoolean),
                    reader.readNullable(ByteReader::readVarInt));
        }
    }

    /** Returns the value of the field {@code delivery}. */
    public static String formatMode(boolean pull) {
        return pull ? PULL : PUSH;
    }

    public Delivery withAvailable(boolean newAvailable) {
        return new Delivery(pull, pullsDebits, pullsCredits, maxStreams, newAvailable);
    }

    void writeTo(ByteWriter writer) {
        writer.writeBoolean(pull);
        writer.writeBoolean(pullsDebits);
        writer.writeBoolean(pullsCredits);
        writer.writeVarLong(maxStreams);
        writer.writeBoolean(available);
    }

    static Delivery readFrom(ByteReader reader) {
        return new Delivery(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarInt(),
                reader.readBoolean());
    }
}
