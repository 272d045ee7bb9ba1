package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** Debit limits of an account in minor units. The day is the UTC day of the log time. */
public record Limits(long perTransfer, long daily) {
    public static final long UNLIMITED = 0;
    public static final Limits NONE = new Limits(UNLIMITED, UNLIMITED);

    /** Returns whether neither limit is looser than that of {@code ceiling}. */
    public boolean isWithin(Limits ceiling) {
        return isWithin(perTransfer, ceiling.perTransfer) && isWithin(daily, ceiling.daily);
    }

    private static boolean isWithin(long limit, long ceiling) {
        return ceiling == UNLIMITED || (limit != UNLIMITED && limit <= ceiling);
    }

    /** Returns the stricter of each limit. */
    public Limits intersectWith(Limits other) {
        return new Limits(
                isWithin(perTransfer, other.perTransfer) ? perTransfer : other.perTransfer,
                isWithin(daily, other.daily) ? daily : other.daily);
    }

    /** Returns only the limits that differ from those of {@code other}. */
    public Limits withoutLimitsOf(Limits other) {
        return new Limits(
                perTransfer == other.perTransfer ? UNLIMITED : perTransfer, daily == other.daily ? UNLIMITED : daily);
    }

    public boolean permitsDebit(long amount, long dailyUsage) {
        return (perTransfer == UNLIMITED || amount <= perTransfer)
                && (daily == UNLIMITED || dailyUsage + amount <= daily);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(perTransfer);
        writer.writeVarLong(daily);
    }

    public static Limits readFrom(ByteReader reader) {
        return new Limits(reader.readVarLong(), reader.readVarLong());
    }
}
