package io.sagaledger.model;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.ResponseRow;

/** A {@link Response.Claim} as a {@link ResponseRow}. */
public final class ClaimResponseRow {
    public static final int TYPE_CODE = 8;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int PARTICIPANT_ID = LAYOUT.addColumn();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int ANCHOR_MILLIS = LAYOUT.addColumn();
    private static final int VERSION = LAYOUT.addColumn();

    private ClaimResponseRow() {}

    public static void setClaim(ResponseRow row, Response.Claim claim) {
        row.startRecord(TYPE_CODE, LAYOUT.getColumnCount());
        row.set(PARTICIPANT_ID, claim.participantId());
        row.set(ACCOUNT, claim.account());
        row.set(ANCHOR_MILLIS, claim.anchorMillis());
        row.set(VERSION, claim.version());
    }

    public static Response.Claim getClaim(ResponseRow row) {
        return new Response.Claim(
                row.getInt(PARTICIPANT_ID), row.get(ACCOUNT), row.get(ANCHOR_MILLIS), row.getInt(VERSION));
    }
}
