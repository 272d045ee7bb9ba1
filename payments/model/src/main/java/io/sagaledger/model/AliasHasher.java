package io.sagaledger.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Computes the HMAC-SHA-256 of aliases. Nobody can make two aliases collide, and testing a guess against a hash takes the cluster's secret.
 * The result is part of the storage format. Thread-safe.
 */
public final class AliasHasher {
    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    @SuppressWarnings("ThreadLocalUsage") // A node has one hasher.
    private final ThreadLocal<Mac> macs = ThreadLocal.withInitial(this::createMac);

    /** {@code keyHashSeed} is the cluster's secret, which every backup has. */
    public AliasHasher(long keyHashSeed) {
        key = new SecretKeySpec(
                ("alias " + HexFormat.of().toHexDigits(keyHashSeed)).getBytes(StandardCharsets.UTF_8), ALGORITHM);
    }

    /** {@code normalizedValue} is a result of {@link AliasNormalizer}. */
    public AliasHash hashAlias(AliasType type, String normalizedValue) {
        Mac mac = macs.get();
        mac.update((byte) type.getCode());
        ByteBuffer digest = ByteBuffer.wrap(mac.doFinal(normalizedValue.getBytes(StandardCharsets.UTF_8)));
        return AliasHash.of(type, digest.getLong(), digest.getLong());
    }

    private Mac createMac() {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return mac;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JVM lacks algorithm=" + ALGORITHM, exception);
        }
    }
}
