package io.sagaledger.engine.saga;

import io.sagaledger.codec.Row;
import io.sagaledger.engine.history.TransferRow;

/**
 * Selects sagas by an account and a participant, each of which may be {@link #ANY}.
 *
 * @param includesPayee whether each may be on the payee's side instead of the payer's
 */
public record PartyFilter(long account, int participantId, boolean includesPayee) {
    /** No account has this id, and as a participant it is the operator, who may access every saga. */
    public static final int ANY = 0;

    boolean matchesRow(Row row) {
        return matchesId(account, TransferRow.PAYER.get(row), TransferRow.PAYEE.get(row))
                && matchesId(participantId, SagaRow.getPayerParticipantId(row), SagaRow.getPayeeParticipantId(row));
    }

    private boolean matchesId(long expectedId, long payerId, long payeeId) {
        return expectedId == ANY || expectedId == payerId || (includesPayee && expectedId == payeeId);
    }
}
