package io.sagaledger.model;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.ResponseRow;

/** The layout of a {@link ResponseRow} that holds a {@link Response.PayeeHint}. */
public final class PayeeHintRow {
    public static final int TYPE_CODE = 3;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int PARTICIPANT_ID = LAYOUT.addColumn();
    private static final int CURRENCY = LAYOUT.addColumn();

    private PayeeHintRow() {}

    public static void setHint(ResponseRow row, Response.PayeeHint hint) {
        row.startRecord(TYPE_CODE, LAYOUT.getColumnCount());
        row.set(PARTICIPANT_ID, hint.participantId());
        row.set(CURRENCY, hint.currencyNumber());
    }

    public static Response.PayeeHint getHint(ResponseRow row) {
        return new Response.PayeeHint(row.getInt(PARTICIPANT_ID), row.get(CURRENCY));
    }
}
