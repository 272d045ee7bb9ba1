package io.sagaledger.model;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.IDNA;
import com.ibm.icu.util.ICUInputTooLongException;
import java.net.IDN;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The stored forms of an e-mail address. The normal form uses simple case folding and UTS 46, so a sharp s stays distinct from "ss". Feature
 * level 5 uses lower case and IDNA 2003, which give some addresses several forms. Only their hashes are stored, so they cannot be converted.
 */
final class EmailForms {
    private static final Pattern FINAL_SIGMA = Pattern.compile("(?<=[\\p{L}\\p{M}])σ(?![\\p{L}\\p{M}])");

    /** Keeps the tables of ICU unloaded until an address needs them. */
    private static final class Uts46 {
        static final IDNA INSTANCE =
                IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII | IDNA.NONTRANSITIONAL_TO_UNICODE);

        /** Returns an invalid {@code label} unchanged. */
        static String convertLabel(String label, boolean toAscii) {
            var info = new IDNA.Info();
            try {
                StringBuilder result = toAscii
                        ? INSTANCE.labelToASCII(label, new StringBuilder(), info)
                        : INSTANCE.labelToUnicode(label, new StringBuilder(), info);
                return info.hasErrors() ? label : result.toString();
            } catch (ICUInputTooLongException _) {
                // The mapping of UTS 46 can expand a label beyond the input limit of Punycode.
                return label;
            }
        }
    }

    private EmailForms() {}

    static String toLowerCase(String address) {
        return Normalizer.normalize(address.toLowerCase(Locale.ROOT), Normalizer.Form.NFC);
    }

    /** Implements {@link AliasNormalizer#listValues} for a valid {@code address} that is a result of {@link #toLowerCase}. */
    static List<String> listForms(String address) {
        if (!address.contains("xn--") && address.chars().allMatch(character -> character < 0x80)) {
            return List.of(address);
        }
        String ownForm = toLevel5Form(address);
        String normalForm = toNormalForm(address);
        Set<String> otherForms = new LinkedHashSet<>();
        for (String spelling : List.of(normalForm, toUpperCase(normalForm), normalForm.replace('ς', 'σ'))) {
            String lowerCase = toLowerCase(spelling);
            otherForms.add(toLevel5Form(lowerCase));
            otherForms.add(toLevel5Form(convertLabels(lowerCase, label -> Uts46.convertLabel(label, true))));
        }
        otherForms.removeAll(List.of(ownForm, normalForm));
        if (otherForms.isEmpty() && ownForm.equals(normalForm)) {
            return List.of(normalForm);
        }
        List<String> forms = new ArrayList<>(otherForms);
        forms.addFirst(ownForm);
        forms.addLast(normalForm);
        return forms;
    }

    private static String toLevel5Form(String address) {
        int domainStart = address.indexOf('@') + 1;
        return address.substring(0, domainStart) + IDN.toUnicode(address.substring(domainStart));
    }

    /** Equals the form of level 5 for the usual spelling, which is in lower case and has a final sigma at the end of each word. */
    private static String toNormalForm(String address) {
        var folded = new StringBuilder();
        convertLabels(toLevel5Form(address), label -> Uts46.convertLabel(label, false))
                .codePoints()
                .forEach(character -> folded.appendCodePoint(UCharacter.foldCase(character, true)));
        return FINAL_SIGMA.matcher(toLowerCase(folded.toString())).replaceAll("ς");
    }

    /** Converts only the sigmas, whose lower case depends on their context. */
    private static String toUpperCase(String address) {
        return address.replace('σ', 'Σ').replace('ς', 'Σ');
    }

    private static String convertLabels(String address, UnaryOperator<String> converter) {
        int domainStart = address.indexOf('@') + 1;
        return Arrays.stream(address.substring(domainStart).split("\\.", -1))
                .map(converter)
                .collect(Collectors.joining(".", address.substring(0, domainStart), ""));
    }
}
