package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/**
 * Data of a shard that a peer can read.
 *
 * @param checkpointId for {@link Kind#HISTORY}, the last term of the requested history instead, or 0 from release 0.3.0; 0 for {@link Kind#OFFER}
 */
record Resource(int shard, Kind kind, long checkpointId) {
    enum Kind implements Coded {
        /** The id and metadata of the latest checkpoint, whatever range is requested. */
        OFFER(0),
        /** The stored state chunks of an offered checkpoint. */
        STATE(1),
        /** The history pages, which are identical on all replicas of one generation. */
        HISTORY(2);

        static final CodeTable<Kind> CODES = CodeTable.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }
}
