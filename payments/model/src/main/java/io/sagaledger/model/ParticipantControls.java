package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.RequestFields;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operator's restrictions of one participant. {@code idRanges} are sorted and disjoint. */
public record ParticipantControls(ParticipantStatus status, List<IdRange> idRanges) {
    public static final ParticipantControls NONE = new ParticipantControls(ParticipantStatus.ACTIVE, List.of());

    /** Null leaves a control unchanged. */
    public record Change(
            @Nullable ParticipantStatus status, @Nullable List<IdRange> idRanges) {
        public static final Change NONE = new Change(null, null);

        public static Change parseFields(RequestFields fields) {
            ParticipantStatus status = fields.isAlternativeSelected(Field.STATUS, "active", "suspended")
                    ? ParticipantStatus.SUSPENDED
                    : ParticipantStatus.ACTIVE;
            return new Change(
                    fields.hasValue(Field.STATUS) ? status : null,
                    fields.isPresent(Field.ACCOUNT_ID_RANGES) ? parseRanges(fields) : null);
        }

        private static List<IdRange> parseRanges(RequestFields fields) {
            if (!fields.hasValue(Field.ACCOUNT_ID_RANGES)) {
                return List.of();
            }
            List<IdRange> ranges = fields
                    .parseObjects(Field.ACCOUNT_ID_RANGES, FieldSet.of(Field.FROM, Field.TO), Change::parseRange)
                    .stream()
                    .sorted(Comparator.comparingLong(IdRange::from))
                    .toList();
            for (int index = 1; index < ranges.size(); index++) {
                if (ranges.get(index - 1).containsId(ranges.get(index).from())) {
                    throw fields.createInvalidField(
                            Field.ACCOUNT_ID_RANGES,
                            "has the overlapping ranges %s and %s".formatted(ranges.get(index - 1), ranges.get(index)));
                }
            }
            return ranges;
        }

        private static IdRange parseRange(RequestFields fields) {
            long from = fields.getPositiveInteger(Field.FROM);
            return new IdRange(from, fields.getInteger(Field.TO, from, RequestFields.MAX_INTEGER));
        }

        public ParticipantControls applyTo(ParticipantControls current) {
            return new ParticipantControls(
                    Objects.requireNonNullElse(status, current.status()),
                    Objects.requireNonNullElse(idRanges, current.idRanges()));
        }

        public void writeTo(ByteWriter writer) {
            writer.writeNullableCode(status);
            writer.writeNullable(idRanges, (ranges, target) -> target.writeList(ranges, IdRange::writeTo));
        }

        public static Change readFrom(ByteReader reader) {
            return new Change(
                    reader.readNullableCode(ParticipantStatus.CODES),
                    reader.readNullable(source -> source.readList(IdRange::readFrom)));
        }
    }

    void writeTo(ByteWriter writer) {
        writer.writeCode(status);
        writer.writeList(idRanges, IdRange::writeTo);
    }

    static ParticipantControls readFrom(ByteReader reader) {
        return new ParticipantControls(reader.readCode(ParticipantStatus.CODES), reader.readList(IdRange::readFrom));
    }
}
