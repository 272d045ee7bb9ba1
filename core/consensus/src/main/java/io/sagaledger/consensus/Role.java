package io.sagaledger.consensus;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** A replica's Raft role. A pre-vote changes no role. */
enum Role implements Coded {
    FOLLOWER(0),
    CANDIDATE(1),
    LEADER(2);

    static final CodeTable<Role> CODES = CodeTable.of(Role.class);

    private final int code;

    Role(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }
}
