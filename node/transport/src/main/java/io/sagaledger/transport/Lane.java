package io.sagaledger.transport;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A class of traffic. A lost packet or a backlog on one lane does not change the order of another. */
public enum Lane {
    CONSENSUS(0, ConnectionType.INTERACTIVE),
    /** Requests, responses and channel messages, each addressed to a shard worker. */
    SHARD(1, ConnectionType.INTERACTIVE),
    /** The messages between the servers that no payment depends on, such as operator tokens and statistics. */
    CONTROL(2, ConnectionType.INTERACTIVE),
    /** Snapshots and repairs. */
    STORAGE(3, ConnectionType.BULK),
    /** Small frames that wait behind no other. They can be lost, reordered or duplicated. */
    HEARTBEAT(4, ConnectionType.HEARTBEAT),
    /** The cluster map and the moves of replicas. */
    PLACEMENT(6, ConnectionType.INTERACTIVE),
    /** The plan and the identity of a forced recovery. */
    RECOVERY(7, ConnectionType.INTERACTIVE),
    /** Approval requests and notices on their way to a relay, their results, and the relays' heartbeats. */
    RELAY(8, ConnectionType.INTERACTIVE);

    /** Code 5 is retired. */
    private static final Map<Integer, Lane> LANES_BY_CODE =
            Stream.of(values()).collect(Collectors.toUnmodifiableMap(Lane::getCode, lane -> lane));

    private final int code;
    private final ConnectionType connectionType;

    Lane(int code, ConnectionType connectionType) {
        this.code = code;
        this.connectionType = connectionType;
    }

    static Lane fromCode(int code) {
        Lane lane = LANES_BY_CODE.get(code);
        if (lane == null) {
            throw new IllegalArgumentException("no lane has code=" + code);
        }
        return lane;
    }

    int getCode() {
        return code;
    }

    ConnectionType getConnectionType() {
        return connectionType;
    }
}
