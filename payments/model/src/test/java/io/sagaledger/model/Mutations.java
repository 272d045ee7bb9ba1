package io.sagaledger.model;

import java.util.Random;

/** Derives nearly valid input for parsers. */
final class Mutations {
    private Mutations() {}

    static String replaceCharacter(String text, Random random) {
        String replacements = "0aAFg-+ \u00e9\u0661";
        StringBuilder builder = new StringBuilder(text);
        builder.setCharAt(random.nextInt(text.length()), replacements.charAt(random.nextInt(replacements.length())));
        return builder.toString();
    }
}
