package io.sagaledger.transport.session;

/** Arithmetic on bytes in GF(256), where addition is the exclusive or. */
final class GaloisField {
    private static final int SIZE = 256;
    private static final int POLYNOMIAL = 0x11d;
    private static final byte[][] PRODUCTS = new byte[SIZE][SIZE];
    private static final int[] INVERSES = new int[SIZE];

    static {
        for (int first = 1; first < SIZE; first++) {
            for (int second = 1; second < SIZE; second++) {
                int doubled = Byte.toUnsignedInt(PRODUCTS[first][second >> 1]) << 1;
                int product = (doubled < SIZE ? doubled : doubled ^ POLYNOMIAL) ^ ((second & 1) * first);
                PRODUCTS[first][second] = (byte) product;
                if (product == 1) {
                    INVERSES[first] = second;
                }
            }
        }
    }

    private GaloisField() {}

    static int computeInverse(int value) {
        return INVERSES[value];
    }

    /** Adds {@code factor} times {@code source} to the start of {@code target}. */
    static void addMultiple(byte[] target, byte[] source, int factor) {
        byte[] products = PRODUCTS[factor];
        for (int index = 0; index < source.length; index++) {
            target[index] ^= products[Byte.toUnsignedInt(source[index])];
        }
    }
}
