package io.sagaledger.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates and hashes secrets. A token has 192 random bits, so an unsalted fast hash is sufficient. */
public final class Tokens {
    private static final int SECRET_BYTES = 24;
    private static final SecureRandom RANDOM = new SecureRandom();

    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Tokens::createDigest);

    private Tokens() {}

    public static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    /** Returns the lowercase hexadecimal SHA-256 hash of the UTF-8 encoding of {@code token}. */
    public static String hashToken(String token) {
        return HexFormat.of().formatHex(DIGEST.get().digest(token.getBytes(StandardCharsets.UTF_8)));
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JVM does not provide SHA-256", exception);
        }
    }
}
