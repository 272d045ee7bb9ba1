package io.sagaledger.approval;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Checks the {@code Sagaledger-Signature} header. Not thread-safe. */
public final class SignatureVerifier {
    public static final String HEADER_NAME = "Sagaledger-Signature";
    /** Bounds the clock difference, and the time for which a captured request can be replayed. */
    static final long MAX_AGE_SECONDS = 30;

    private static final String ALGORITHM = "HmacSHA256";
    private static final Pattern HEADER_PATTERN =
            Pattern.compile("t=(\\d{1,18}),(v1=\\p{XDigit}{64}(?:,v1=\\p{XDigit}{64}){0,7})");

    private final Mac mac;

    public SignatureVerifier(String signingSecret) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(signingSecret.getBytes(UTF_8), ALGORITHM));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("algorithm=" + ALGORITHM + " is unavailable", exception);
        }
    }

    public boolean isValid(String header, byte[] body, long nowSeconds) {
        Matcher matcher = HEADER_PATTERN.matcher(header);
        if (!matcher.matches() || Math.abs(nowSeconds - Long.parseLong(matcher.group(1))) > MAX_AGE_SECONDS) {
            return false;
        }
        mac.update((matcher.group(1) + ".").getBytes(UTF_8));
        byte[] expected = mac.doFinal(body);
        // During a rotation, the header has one signature per secret.
        return Arrays.stream(matcher.group(2).split(","))
                .anyMatch(field -> MessageDigest.isEqual(
                        expected, HexFormat.of().parseHex(field, "v1=".length(), field.length())));
    }
}
