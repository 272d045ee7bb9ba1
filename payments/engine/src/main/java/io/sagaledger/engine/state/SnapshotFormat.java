package io.sagaledger.engine.state;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.engine.saga.SagaTable;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.Settings;

/** How the parts of a snapshot that differ between format versions are read. */
public interface SnapshotFormat {
    /** Reads what follows the issuance pools in the header. */
    void readHeaderTail(ByteReader reader, MachineState state);

    Settings readSettings(ByteReader reader);

    Ledger.ProfileFormat getProfileFormat();

    void restoreSagas(ChunkReader chunks, SagaTable sagas);

    default void restoreNotices(ChunkReader chunks, OutcomeNotices notices) {
        notices.restoreLevel2(chunks);
    }
}
