package io.sagaledger.checker.history;

import java.util.List;

/**
 * A time during all of which a fault was in effect.
 *
 * @param minoritySites the running sites that could not exchange messages with a majority
 * @param majorityUp false if some shard may have had fewer than three recovered, connected replicas
 */
public record FaultInterval(
        String name, long startMicros, long endMicros, List<String> minoritySites, boolean majorityUp)
        implements Event {}
