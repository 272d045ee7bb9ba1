package io.sagaledger.archive;

import java.util.regex.Pattern;

/** The syntax of the keys of an {@link ObjectStore}. */
final class ObjectKeys {
    private static final Pattern KEY = Pattern.compile("[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*");

    private ObjectKeys() {}

    static boolean isKey(String name) {
        return KEY.matcher(name).matches();
    }

    static String checkKey(String key) {
        if (!isKey(key)) {
            throw new IllegalArgumentException("key=%s does not match %s".formatted(key, KEY));
        }
        return key;
    }
}
