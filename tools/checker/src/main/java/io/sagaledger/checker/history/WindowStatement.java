package io.sagaledger.checker.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one bank read of a closed settlement window.
 *
 * @param participant the name of {@code bank}
 * @param openMicros a time before which the next window had not opened, or 0
 * @param closedMicros when the close was answered
 * @param positionsAtClose those of the first read. The other lists are from the end of the run.
 */
public record WindowStatement(
        int window,
        Caller bank,
        String participant,
        long openMicros,
        long closedMicros,
        boolean recovered,
        List<Position> positionsAtClose,
        List<Position> positions,
        List<ExportedTransfer> transfers,
        List<ExportedEntry> entries)
        implements Event {

    public record Position(
            String participant,
            String currency,
            long sent,
            long received,
            long fees,
            long sentCount,
            long receivedCount) {}

    /** {@code payer} and {@code payee} are 0 if the transfer lacks that side. */
    public record ExportedTransfer(
            String id,
            int window,
            long payer,
            long payee,
            @Nullable String payerParticipant,
            @Nullable String payeeParticipant,
            String currency,
            long capturedAmount,
            long fee) {}

    public record ExportedEntry(
            long account, int window, @Nullable String transferId, String type, long amount) {}
}
