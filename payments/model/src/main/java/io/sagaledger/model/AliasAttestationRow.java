package io.sagaledger.model;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.ResponseRow;

/** The {@link ResponseRow} of a {@link Response.AliasAttestation}. */
public final class AliasAttestationRow {
    public static final int TYPE_CODE = 7;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int PARTICIPANT_ID = LAYOUT.addColumn();
    private static final int RECENTLY_MOVED = LAYOUT.addColumn();
    private static final int GENERATION = LAYOUT.addColumn();
    private static final int BARRIER_NUMBER = LAYOUT.addColumn();

    private AliasAttestationRow() {}

    public static void setAttestation(ResponseRow row, Response.AliasAttestation attestation) {
        row.startRecord(TYPE_CODE, LAYOUT.getColumnCount());
        row.set(ACCOUNT, attestation.account());
        row.set(PARTICIPANT_ID, attestation.participantId());
        row.set(RECENTLY_MOVED, attestation.recentlyMoved() ? 1 : 0);
        row.set(GENERATION, attestation.generation());
        row.set(BARRIER_NUMBER, attestation.barrierNumber());
    }

    public static Response.AliasAttestation getAttestation(ResponseRow row) {
        return new Response.AliasAttestation(
                row.get(ACCOUNT),
                row.getInt(PARTICIPANT_ID),
                row.get(RECENTLY_MOVED) != 0,
                row.get(GENERATION),
                row.get(BARRIER_NUMBER));
    }
}
