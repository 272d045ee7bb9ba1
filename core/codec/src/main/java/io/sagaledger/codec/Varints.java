package io.sagaledger.codec;

/** The masks that convert eight bytes of a varint at once. A loop over its bytes would end in a mispredicted branch. */
final class Varints {
    static final long CONTINUATION_BITS = 0x8080808080808080L;
    static final long PAYLOAD_BITS = ~CONTINUATION_BITS;
    static final int BITS_PER_WORD = Long.bitCount(PAYLOAD_BITS);

    private Varints() {}
}
