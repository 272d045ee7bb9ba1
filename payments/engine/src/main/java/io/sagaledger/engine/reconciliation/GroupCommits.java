package io.sagaledger.engine.reconciliation;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.history.GroupWindow;
import io.sagaledger.model.TransferId;
import java.util.List;

/**
 * The commits that a shard knows of the groups that it shares with a peer.
 *
 * @param legs its legs of the peer's groups
 * @param groupIds its own groups that have a leg on the peer
 */
record GroupCommits(List<GroupWindow.CommittedLeg> legs, List<TransferId> groupIds) {
    static final GroupCommits NONE = new GroupCommits(List.of(), List.of());

    void writeTo(ByteWriter writer) {
        writer.writeList(legs, GroupWindow.CommittedLeg::writeTo);
        writer.writeList(groupIds, TransferId::writeTo);
    }

    static GroupCommits readFrom(ByteReader reader) {
        return new GroupCommits(
                reader.readList(GroupWindow.CommittedLeg::readFrom), reader.readList(TransferId::readFrom));
    }
}
