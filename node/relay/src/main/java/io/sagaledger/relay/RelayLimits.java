package io.sagaledger.relay;

/**
 * What one node's relay may use.
 *
 * @param maxOpenPostCount of all endpoints together; each takes a connection
 * @param postsPerSecond beyond this rate, new lines wait for larger posts
 * @param maxWaitingBytes bounds the lines that wait for posts, and those that wait for streams
 */
public record RelayLimits(int maxOpenPostCount, int postsPerSecond, long maxWaitingBytes) {}
