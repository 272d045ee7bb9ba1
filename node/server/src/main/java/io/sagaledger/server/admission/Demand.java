package io.sagaledger.server.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.Principal;

/**
 * The work that one participant asks for, in transfers or their equivalent per second.
 *
 * @param decisionRate the part of {@code rate} that decides open sagas
 * @param usualRate what was admitted during about the last minute
 */
record Demand(int participantId, double rate, double decisionRate, double usualRate) {
    private static final double SURGE_FACTOR = 1.5;

    /** Less than this cannot delay anyone. */
    private static final double MIN_SURGE_RATE = 1_000;

    boolean isOperator() {
        return participantId == Principal.OPERATOR.participantId();
    }

    boolean isSurging() {
        return !isOperator() && rate > SURGE_FACTOR * usualRate + MIN_SURGE_RATE;
    }

    /** Decisions finish admitted work, so they come first, and the participant may always make as many as its usual rate. */
    double getAdmittedDecisionFraction(double maxRate) {
        double maxDecisionRate = Math.max(maxRate, Math.max(usualRate, MIN_SURGE_RATE));
        return decisionRate <= maxDecisionRate ? 1 : maxDecisionRate / decisionRate;
    }

    Demand plus(Demand other) {
        return new Demand(
                participantId, rate + other.rate, decisionRate + other.decisionRate, usualRate + other.usualRate);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(participantId);
        writer.writeVarLong(Math.round(rate));
        writer.writeVarLong(Math.round(decisionRate));
        writer.writeVarLong(Math.round(usualRate));
    }

    static Demand readFrom(ByteReader reader) {
        return new Demand(reader.readVarInt(), (double) reader.readVarLong(), (double) reader.readVarLong(), (double)
                reader.readVarLong());
    }
}
