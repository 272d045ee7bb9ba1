package io.sagaledger.engine;

import io.sagaledger.replica.machine.Sharding;

/**
 * Parameters that are equal on all replicas of a shard for its whole life.
 *
 * @param keyHashSeed a cluster secret, so that clients cannot choose colliding keys
 */
public record SagaConfig(int shard, Sharding sharding, long keyHashSeed) {}
