package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The committed {@link Generations} of a group's log, oldest first. It outlives the entries that started them. */
record Lineage(List<Fork> forks) {
    static final Lineage INITIAL = new Lineage(List.of());

    /** The start of {@code generation}, which continues the log after {@code base}. */
    record Fork(long generation, EntryId base) {
        static Fork readFrom(ByteReader reader) {
            return new Fork(Fields.readCounter(reader), EntryId.readFrom(reader));
        }

        /** Returns whether a log that ends with {@code last} can have acknowledged entries that were lost, whatever it knows of commits. */
        boolean mayHaveLostTail(EntryId last) {
            return last.term() < generation && !base.isAtLeast(last);
        }

        void writeTo(ByteWriter writer) {
            writer.writeVarLong(generation);
            base.writeTo(writer);
        }
    }

    static Lineage readFrom(ByteReader reader) {
        return new Lineage(reader.readList(Fork::readFrom));
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(forks, Fork::writeTo);
    }

    /** Returns the id of the newest generation, or 0 for the initial one. */
    long getGeneration() {
        return forks.isEmpty() ? 0 : forks.getLast().generation();
    }

    Lineage withFork(Fork fork) {
        return new Lineage(Stream.concat(forks.stream(), Stream.of(fork)).toList());
    }

    /** Returns whether a generation has abandoned the once committed entry {@code id}. */
    boolean hasAbandoned(EntryId id) {
        for (Fork fork : forks) {
            if (id.term() < fork.generation()) {
                return id.term() > fork.base().term()
                        || id.index() > fork.base().index();
            }
        }
        return false;
    }

    /** Returns the start of the generation that follows {@code last}. */
    Optional<Fork> findForkAfter(EntryId last) {
        return forks.stream().filter(fork -> last.term() < fork.generation()).findFirst();
    }
}
