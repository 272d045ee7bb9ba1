package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** The term and index of an entry. The ids of last entries order logs as in Raft's election restriction. */
record EntryId(long term, long index) {
    static EntryId of(LogEntry entry) {
        return new EntryId(entry.term(), entry.index());
    }

    static EntryId of(LogPosition position) {
        return new EntryId(position.term(), position.index());
    }

    static EntryId readFrom(ByteReader reader) {
        return new EntryId(Fields.readCounter(reader), Fields.readCounter(reader));
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(term);
        writer.writeVarLong(index);
    }

    boolean isAtLeast(EntryId other) {
        return term != other.term ? term > other.term : index >= other.index;
    }
}
