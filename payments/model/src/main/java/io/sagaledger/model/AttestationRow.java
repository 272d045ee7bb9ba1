package io.sagaledger.model;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.replica.machine.ResponseRow;

/** The columns of a {@link Response.Attestation}: the whole of a {@link ResponseRow}, or the end of a transfer's row. */
public final class AttestationRow {
    public static final int TYPE_CODE = 3;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int PARTICIPANT_ID = LAYOUT.addColumn();
    private static final int CURRENCY = LAYOUT.addColumn();
    private static final int GENERATION = LAYOUT.addColumn();
    private static final int BARRIER_NUMBER = LAYOUT.addColumn();

    public static final int WIDTH = LAYOUT.getColumnCount();

    private AttestationRow() {}

    public static void setAttestation(ResponseRow row, Response.Attestation attestation) {
        row.startRecord(TYPE_CODE, WIDTH);
        setColumns(row, 0, attestation);
    }

    public static Response.Attestation getAttestation(ResponseRow row) {
        return readColumns(row, 0);
    }

    public static void setColumns(RowRecord row, int firstColumn, Response.Attestation attestation) {
        row.set(firstColumn + PARTICIPANT_ID, attestation.participantId());
        row.set(firstColumn + CURRENCY, attestation.currencyNumber());
        row.set(firstColumn + GENERATION, attestation.generation());
        row.set(firstColumn + BARRIER_NUMBER, attestation.barrierNumber());
    }

    public static Response.Attestation readColumns(RowRecord row, int firstColumn) {
        return new Response.Attestation(
                row.getInt(firstColumn + PARTICIPANT_ID),
                row.get(firstColumn + CURRENCY),
                row.get(firstColumn + GENERATION),
                row.get(firstColumn + BARRIER_NUMBER));
    }
}
