package io.sagaledger.replica.cut;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.routing.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The shards' captures of one cut, and the messages that were in a channel between them. */
final class CutResult {
    private final List<MachineResponse> parts = new ArrayList<>();
    private final Set<Integer> incompleteShards = new TreeSet<>();
    private final List<ByteReader> messagesInTransit = new ArrayList<>();
    private final Map<Integer, long[]> unappliedSequences = new TreeMap<>();

    CutResult(Map<Integer, Reply.CutCaptured> captures) {
        captures.forEach((source, capture) -> {
            parts.add(capture.response());
            if (capture.response().needsSupplement()) {
                incompleteShards.add(source);
            }
            for (Reply.OutboxMessage message : capture.messages()) {
                int destination = message.destinationShard();
                long[] applied =
                        Objects.requireNonNull(captures.get(destination)).appliedSequences();
                if (message.sequence() > applied[source]) {
                    messagesInTransit.add(new ByteReader(message.payload()));
                    unappliedSequences.computeIfAbsent(destination, _ -> new long[applied.length])[source] =
                            message.sequence();
                }
            }
        });
    }

    /** Returns the shards whose parts need a supplement. */
    Set<Integer> getIncompleteShards() {
        return incompleteShards;
    }

    MachineResponse summarizeParts(MachineProtocol protocol) {
        return protocol.summarizeCut(parts);
    }

    void addSupplement(MachineResponse supplement) {
        parts.add(supplement);
    }

    /** Returns, by destination and source, the last message in transit that affects the result. */
    Map<Integer, long[]> getUnappliedSequences() {
        return unappliedSequences;
    }

    MachineResponse buildResponse(CutRequest query, MachineProtocol protocol) {
        for (MachineResponse part : parts) {
            if (part.isProblem()) {
                return part;
            }
        }
        return protocol.combineCut(query, parts, messagesInTransit);
    }
}
