package io.sagaledger.model.api;

/** An immutable set of fields, as two masks of their ordinals. */
public record FieldSet(long lowBits, long highBits) {
    static final int MAX_FIELD_COUNT = 2 * Long.SIZE;

    public static final FieldSet EMPTY = new FieldSet(0, 0);

    public static FieldSet of(Field... fields) {
        return EMPTY.with(fields);
    }

    public FieldSet with(Field... fields) {
        FieldSet result = this;
        for (Field field : fields) {
            result = result.union(new FieldSet(field.getLowBit(), field.getHighBit()));
        }
        return result;
    }

    public FieldSet without(Field field) {
        return new FieldSet(lowBits & ~field.getLowBit(), highBits & ~field.getHighBit());
    }

    public FieldSet union(FieldSet other) {
        return new FieldSet(lowBits | other.lowBits, highBits | other.highBits);
    }

    public boolean contains(Field field) {
        return ((lowBits & field.getLowBit()) | (highBits & field.getHighBit())) != 0;
    }
}
