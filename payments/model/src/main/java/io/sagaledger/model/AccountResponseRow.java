package io.sagaledger.model;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.ResponseRow;
import java.nio.charset.StandardCharsets;

/** The layout of a {@link ResponseRow} that holds an account. The tail has the name of its participant, if it has one. */
public final class AccountResponseRow {
    public static final int TYPE_CODE = 2;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ID = LAYOUT.addColumn();
    private static final int CURRENCY = LAYOUT.addColumn();
    private static final int PARTICIPANT_ID = LAYOUT.addColumn();
    private static final int BALANCE = LAYOUT.addColumn();
    private static final int HELD = LAYOUT.addColumn();
    private static final int SEQUENCE = LAYOUT.addColumn();
    private static final ControlColumns OPERATOR_CONTROLS = ControlColumns.addTo(LAYOUT);
    private static final ControlColumns PARTICIPANT_CONTROLS = ControlColumns.addTo(LAYOUT);
    private static final int VERSION = LAYOUT.addColumn();
    private static final int DAILY_USED = LAYOUT.addColumn();

    private record ControlColumns(int status, int perTransferLimit, int dailyLimit) {
        static ControlColumns addTo(RowLayout layout) {
            return new ControlColumns(layout.addColumn(), layout.addColumn(), layout.addColumn());
        }

        void setControls(ResponseRow row, AccountControls controls) {
            row.set(status, controls.status().getCode());
            row.set(perTransferLimit, controls.limits().perTransfer());
            row.set(dailyLimit, controls.limits().daily());
        }

        AccountControls getControls(ResponseRow row) {
            return new AccountControls(
                    AccountStatus.CODES.get(row.getInt(status)),
                    new Limits(row.get(perTransferLimit), row.get(dailyLimit)));
        }
    }

    private AccountResponseRow() {}

    public static void setAccount(ResponseRow row, Response.Account account) {
        row.startRecord(TYPE_CODE, LAYOUT.getColumnCount());
        row.set(ID, account.id());
        row.set(CURRENCY, CurrencyCodes.toNumber(account.currency()));
        row.set(PARTICIPANT_ID, account.participantId());
        row.set(BALANCE, account.balance());
        row.set(HELD, account.held());
        row.set(SEQUENCE, account.sequence());
        OPERATOR_CONTROLS.setControls(row, account.operatorControls());
        PARTICIPANT_CONTROLS.setControls(row, account.participantControls());
        row.set(VERSION, account.version());
        row.set(DAILY_USED, account.dailyUsed());
        if (account.participant() != null) {
            row.setTail(account.participant().getBytes(StandardCharsets.UTF_8));
        }
    }

    public static long getId(ResponseRow row) {
        return row.get(ID);
    }

    public static Response.Account getAccount(ResponseRow row) {
        return new Response.Account(
                row.get(ID),
                CurrencyCodes.toCode(row.get(CURRENCY)),
                row.getInt(PARTICIPANT_ID),
                row.get(BALANCE),
                row.get(HELD),
                row.get(SEQUENCE),
                OPERATOR_CONTROLS.getControls(row),
                PARTICIPANT_CONTROLS.getControls(row),
                row.hasTail() ? new String(row.getTail(), StandardCharsets.UTF_8) : null,
                row.get(VERSION),
                row.get(DAILY_USED));
    }
}
