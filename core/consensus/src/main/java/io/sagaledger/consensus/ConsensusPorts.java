package io.sagaledger.consensus;

/** Everything outside the module that a {@link ConsensusNode} calls. */
public record ConsensusPorts(ConsensusClock clock, FrameSender sender, WalWriter wal, ConsensusListener listener) {}
