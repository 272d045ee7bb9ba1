package io.sagaledger.consensus;

/**
 * Everything outside the module that a {@link ConsensusNode} calls.
 *
 * @param heartbeatSender must not queue its frames behind those of {@code sender}
 */
public record ConsensusPorts(
        ConsensusClock clock,
        FrameSender sender,
        FrameSender heartbeatSender,
        WalWriter wal,
        ConsensusListener listener) {}
