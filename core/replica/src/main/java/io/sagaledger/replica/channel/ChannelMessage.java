package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;

/** A message between two shards, as a view of the frame that carries it. */
public record ChannelMessage(int source, long sequence, ByteReader content) {}
