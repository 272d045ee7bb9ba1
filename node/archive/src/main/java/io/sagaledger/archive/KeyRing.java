package io.sagaledger.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The content of a key file. Each line is a key of 64 hexadecimal digits, or {@code none}, which stands for no encryption. The first line
 * applies to new objects, and all lines to reads.
 */
public final class KeyRing {
    public static final String NO_ENCRYPTION = "none";

    private static final int KEY_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Pattern KEY = Pattern.compile("\\p{XDigit}{64}");

    /** A key of the file. It encrypts nothing itself: each upload derives its own key. */
    static final class MasterKey {
        private final byte[] material;
        private final int id;

        private MasterKey(byte[] material) {
            this.material = material;
            id = ByteBuffer.wrap(deriveBytes(new byte[1], "sagaledger archive key id"))
                    .getInt();
        }

        int getId() {
            return id;
        }

        SecretKey deriveObjectKey(byte[] salt, String objectKey) {
            return new SecretKeySpec(deriveBytes(salt, "sagaledger archive object " + objectKey), "AES");
        }

        private byte[] deriveBytes(byte[] salt, String purpose) {
            try {
                return KDF.getInstance("HKDF-SHA256")
                        .deriveData(HKDFParameterSpec.ofExtract()
                                .addIKM(material)
                                .addSalt(salt)
                                .thenExpand(purpose.getBytes(StandardCharsets.UTF_8), KEY_BYTES));
            } catch (GeneralSecurityException error) {
                throw new IllegalStateException("this Java platform lacks HKDF-SHA256", error);
            }
        }
    }

    private final List<Optional<MasterKey>> lines;

    private KeyRing(List<Optional<MasterKey>> lines) {
        this.lines = lines;
    }

    /** Returns a line with a new random key. */
    public static String generateKeyLine() {
        byte[] material = new byte[KEY_BYTES];
        RANDOM.nextBytes(material);
        return HexFormat.of().formatHex(material) + "\n";
    }

    /** Reads and validates {@code file}. No error quotes its content. */
    public static KeyRing readFrom(Path file) throws IOException {
        List<String> texts;
        try {
            texts = Files.readString(file)
                    .replace("\uFEFF", "")
                    .lines()
                    .map(String::strip)
                    .toList();
        } catch (IOException error) {
            throw new IOException("cannot read key file=%s: %s".formatted(file, error), error);
        }
        List<Optional<MasterKey>> lines = new ArrayList<>();
        for (int index = 0; index < texts.size(); index++) {
            String text = texts.get(index);
            if (KEY.matcher(text).matches()) {
                lines.add(Optional.of(new MasterKey(HexFormat.of().parseHex(text))));
            } else if (text.equals(NO_ENCRYPTION)) {
                lines.add(Optional.empty());
            } else if (!text.isEmpty() && !text.startsWith("#")) {
                throw new IOException("line=%d of key file=%s must be 64 hexadecimal digits or '%s'"
                        .formatted(index + 1, file, NO_ENCRYPTION));
            }
        }
        if (lines.isEmpty()) {
            throw new IOException("key file=%s has no key; create one with 'openssl rand -hex 32'".formatted(file));
        }
        return new KeyRing(lines);
    }

    /** Returns nothing if new objects are not encrypted. */
    Optional<MasterKey> findWriteKey() {
        return lines.getFirst();
    }

    List<MasterKey> listKeys() {
        return lines.stream().flatMap(Optional::stream).toList();
    }

    Optional<MasterKey> findKey(int id) {
        return listKeys().stream().filter(key -> key.getId() == id).findFirst();
    }

    /** Returns whether these keys read every object that {@code other} reads. */
    public boolean containsAll(KeyRing other) {
        return other.listKeys().stream().allMatch(key -> findKey(key.getId()).isPresent())
                && (acceptsUnencrypted() || !other.acceptsUnencrypted());
    }

    boolean acceptsUnencrypted() {
        return lines.stream().anyMatch(Optional::isEmpty);
    }
}
