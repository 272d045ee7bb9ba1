package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An immutable list of steps in one array. Most responses carry their steps without anybody reading them. */
public final class StepList extends AbstractList<Step> implements RandomAccess {
    /** The site above the code of the name, the epoch, and the time. */
    private static final int COLUMNS_PER_STEP = 3;

    private static final int NAME_BITS = 4;

    private final long[] values;

    private StepList(long[] values) {
        this.values = values;
    }

    /** Collects a known number of steps. */
    public static final class Builder {
        private final long[] values;
        private int length;

        public Builder(int stepCount) {
            values = new long[COLUMNS_PER_STEP * stepCount];
        }

        public void addStep(Step.Name name, int site, long epoch, long timeMillis) {
            values[length++] = ((long) site << NAME_BITS) | name.getCode();
            values[length++] = epoch;
            values[length++] = timeMillis;
        }

        public StepList build() {
            return new StepList(values);
        }
    }

    static StepList copyOf(List<Step> steps) {
        if (steps instanceof StepList packed) {
            return packed;
        }
        var builder = new Builder(steps.size());
        steps.forEach(step -> builder.addStep(step.name(), step.site(), step.epoch(), step.timeMillis()));
        return builder.build();
    }

    @Override
    public int size() {
        return values.length / COLUMNS_PER_STEP;
    }

    @Override
    public Step get(int index) {
        int first = COLUMNS_PER_STEP * index;
        return new Step(
                getName(values[first]), (int) (values[first] >> NAME_BITS), values[first + 1], values[first + 2]);
    }

    private static Step.Name getName(long siteAndName) {
        return Step.Name.CODES.get((int) siteAndName & ((1 << NAME_BITS) - 1));
    }

    /** Writes each column's difference from the previous step. */
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(size());
        for (int index = 0; index < values.length; index++) {
            writer.writeSignedVarLong(values[index] - getPrevious(values, index));
        }
    }

    static StepList readFrom(ByteReader reader) {
        long[] values = new long[COLUMNS_PER_STEP * reader.readCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = getPrevious(values, index) + reader.readSignedVarLong();
        }
        for (int index = 0; index < values.length; index += COLUMNS_PER_STEP) {
            // An unknown name must fail here, not in the thread that reads the list.
            var _ = getName(values[index]);
        }
        return new StepList(values);
    }

    private static long getPrevious(long[] values, int index) {
        return index < COLUMNS_PER_STEP ? 0 : values[index - COLUMNS_PER_STEP];
    }
}
