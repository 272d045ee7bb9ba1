package io.sagaledger.model;

import io.sagaledger.codec.Row;
import java.util.List;

/**
 * The form of a transfer's steps in a row. A <i>stamp</i> is two columns: an epoch with its owner's site, and a log time. The steps of one
 * commit share a stamp. One further column has four bits per step code: 0 if the step is not recorded, and otherwise the number of its stamp, from 1.
 */
public final class StepStamps {
    public static final int COLUMNS_PER_STAMP = 2;
    public static final int NUMBER_BITS = 4;
    public static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    private static final int SITE_BITS = 4;
    private static final int SITE_MASK = (1 << SITE_BITS) - 1;
    private static final Step.Name[] STEP_NAMES = Step.Name.values();

    private StepStamps() {}

    /** Returns the first column of a stamp, which is a small number. */
    public static long packOwner(int site, long epoch) {
        return (epoch << SITE_BITS) | (site & SITE_MASK);
    }

    public static int getSite(long packedOwner) {
        return (int) (packedOwner & SITE_MASK);
    }

    public static long getEpoch(long packedOwner) {
        return packedOwner >>> SITE_BITS;
    }

    public static int getNumber(long numbers, Step.Name name) {
        return (int) ((numbers >>> (NUMBER_BITS * name.getCode())) & NUMBER_MASK);
    }

    /** Returns the steps of {@code numbers}, whose stamps start at {@code firstColumn} of {@code row}. */
    public static List<Step> listSteps(long numbers, Row row, int firstColumn) {
        int stepCount = 0;
        for (Step.Name name : STEP_NAMES) {
            stepCount += getNumber(numbers, name) == 0 ? 0 : 1;
        }
        var steps = new StepList.Builder(stepCount);
        for (Step.Name name : STEP_NAMES) {
            if (getNumber(numbers, name) != 0) {
                int column = firstColumn + COLUMNS_PER_STAMP * (getNumber(numbers, name) - 1);
                steps.addStep(name, getSite(row.get(column)), getEpoch(row.get(column)), row.get(column + 1));
            }
        }
        return steps.build();
    }

    /** Puts one stamp for each of {@code steps} in {@code stamps}, and returns their numbers. */
    static long packSteps(List<Step> steps, long[] stamps) {
        long numbers = 0;
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            stamps[COLUMNS_PER_STAMP * index] = packOwner(step.site(), step.epoch());
            stamps[COLUMNS_PER_STAMP * index + 1] = step.timeMillis();
            numbers |= (index + 1L) << (NUMBER_BITS * step.name().getCode());
        }
        return numbers;
    }
}
