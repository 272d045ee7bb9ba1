package io.sagaledger.server.backup.continuous;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.cut.BackupPosition;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the uploads read from one local replica. Every method blocks its caller, and none blocks the replica. */
interface ReplicaAccess {
    /** A replica's state and history at one position. */
    interface Export extends Closeable {
        BackupPosition getPosition();

        long getSizeBytes(ShardExport.Part part);

        /** Opens the bytes of {@code part} from {@code startOffset} to before {@code endOffset}. */
        InputStream openRange(ShardExport.Part part, long startOffset, long endOffset);
    }

    /** See {@link BackupSource#findUploaderPosition}. */
    @Nullable
    BackupPosition findUploaderPosition() throws IOException;

    /** See {@link ConsensusNode#countCommittedBytes}. */
    long countCommittedBytes(long afterIndex) throws IOException;

    /** See {@link ConsensusNode#findCommittedEntries}. */
    @Nullable
    List<LogEntry> findCommittedEntries(long afterIndex, long maxBytes) throws IOException;

    /** Returns null if {@link #findUploaderPosition} would. */
    @Nullable
    Export createExport() throws IOException;
}
