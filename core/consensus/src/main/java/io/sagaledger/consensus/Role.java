package io.sagaledger.consensus;

/** A replica's Raft role. A pre-vote changes no role. */
enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
}
