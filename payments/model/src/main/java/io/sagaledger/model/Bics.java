package io.sagaledger.model;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Business identifier codes (ISO 9362). */
public final class Bics {
    private static final int INSTITUTION_LENGTH = 8;
    private static final String HEAD_OFFICE = "XXX";
    private static final Pattern FORMAT = Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?");

    private Bics() {}

    /** Returns {@code text} with a branch code, or null if it is no BIC in upper case. */
    public static @Nullable String normalizeBic(String text) {
        if (!FORMAT.matcher(text).matches()) {
            return null;
        }
        return text.length() == INSTITUTION_LENGTH ? toHeadOffice(text) : text;
    }

    public static String toHeadOffice(String bic) {
        return bic.substring(0, INSTITUTION_LENGTH) + HEAD_OFFICE;
    }
}
