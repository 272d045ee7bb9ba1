package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.iban4j.IbanUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AliasNormalizerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            IBAN  | DE89370400440532013000                      | DE89370400440532013000
            IBAN  | ' de89 3704 0044 0532 0130 00 '             | DE89370400440532013000
            IBAN  | IBAN: DE89-3704-0044-0532-0130-00           | DE89370400440532013000
            IBAN  | \ufeffGB82\u00a0west\u202f1234\t5698 7654 32 | GB82WEST12345698765432
            PHONE | +4915123456789                              | +4915123456789
            PHONE | +49 (0)151 2345-6789                        | +4915123456789
            PHONE | (+49) 151/234 567 89                        | +4915123456789
            PHONE | \u202a+1 (415) 555\u20110132\u202c          | +14155550132
            PHONE | \uff0b\uff11 415.555.0132                   | +14155550132
            PHONE | +39 06 6982 1234                            | +390669821234
            EMAIL | ' Ada.Lovelace+Bank@Example.COM '           | ada.lovelace+bank@example.com
            EMAIL | info@xn--strae-oqa.example                  | info@straße.example
            EMAIL | INFO@STRAẞE.example                         | info@straße.example
            EMAIL | info@xn--pxavk3b.example                    | info@οδός.example
            EMAIL | INFO@ΟΔΌΣ.EXAMPLE                           | info@οδός.example
            EMAIL | ΝΙΚΟΣ.ΠΑΠΑΣ@MAIL.EXAMPLE                    | νικος.παπας@mail.example
            EMAIL | \u00b5@xn--invalid-.example                 | \u03bc@xn--invalid-.example
            EMAIL | Straße@Bücher.example                       | straße@bücher.example
            EMAIL | o'brien@example.ie                          | o'brien@example.ie
            EMAIL | JU\u0308RGEN@xn--mnchen-3ya.example         | j\u00fcrgen@m\u00fcnchen.example
            EMAIL | info@stra\u00dfe.example                    | info@stra\u00dfe.example
            """)
    void mapsEachSpellingToOneValue(AliasType type, String spelling, String expected) {
        assertThat(AliasNormalizer.normalizeValue(type, spelling)).isEqualTo(expected);
        assertThat(AliasNormalizer.normalizeValue(type, expected)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            IBAN  | DE89370400440532013001      | check digits
            IBAN  | DE8937040044053201300       | length
            IBAN  | US64SVBKUS6S3300958879      | country
            IBAN  | DE89_370400440532013000     | format
            IBAN  | ' '                         | format
            PHONE | 0151 23456789               | country code
            PHONE | +49 151 2345 6789 ext. 12   | extension
            PHONE | +1 800 FLOWERS              | letters
            PHONE | +999 123456789              | country code
            PHONE | +1 555 0132                 | length
            EMAIL | ada                         | e-mail address
            EMAIL | ada@example                 | e-mail address
            EMAIL | ada lovelace@example.com    | e-mail address
            EMAIL | Ada <ada@example.com>       | e-mail address
            EMAIL | mailto:ada@example.com      | e-mail address
            """)
    void namesTheCauseOfARefusal(AliasType type, String spelling, String expectedCause) {
        assertThatThrownBy(() -> AliasNormalizer.normalizeValue(type, spelling))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedCause)
                .hasNoCause();
    }

    /** Each row has two spellings, and what release 0.5.0 stores for the first. */
    @ParameterizedTest
    @CsvSource({
        "a@xn--strae-oqa.example, a@straße.example, a@xn--strae-oqa.example",
        "a@straße.example, a@xn--strae-oqa.example, a@straße.example",
        "a@xn--pxavk3b.example, A@ΟΔΌΣ.EXAMPLE, a@xn--pxavk3b.example",
        "A@ΟΔΌΣ.EXAMPLE, a@οδός.example, a@οδόσ.example",
        "ΝΙΚΟΣ.ΠΑΠΑΣ@MAIL.EXAMPLE, νικος.παπας@mail.example, νικοσ.παπας@mail.example",
        "νικοσ.παπασ@mail.example, ΝΙΚΟΣ.ΠΑΠΑΣ@MAIL.EXAMPLE, νικοσ.παπασ@mail.example"
    })
    void listsTheStoredValueOfLevel5ForBothSpellings(String spelling, String otherSpelling, String storedValue) {
        assertThat(AliasNormalizer.listValues(AliasType.EMAIL, spelling)).startsWith(storedValue);
        assertThat(AliasNormalizer.listValues(AliasType.EMAIL, otherSpelling)).contains(storedValue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ada@Example.com", "Straße@Bücher.example", "jürgen@xn--mnchen-3ya.example"})
    void hasOneValueForAnUnambiguousAddress(String spelling) {
        assertThat(AliasNormalizer.listValues(AliasType.EMAIL, spelling)).hasSize(1);
    }

    @Test
    void acceptsALabelThatExpandsBeyondTheLimitOfPunycode() {
        String address = "a@" + "\ufdfa".repeat(100) + ".example";

        assertThat(AliasNormalizer.listValues(AliasType.EMAIL, address)).startsWith(address);
    }

    /** The IBAN registry lacks the last country, whose aliases release 0.5.0 has accepted. */
    @ParameterizedTest
    @CsvSource({
        "DJ, 99999999999999999999999", "FK, ZZ999999999999", "HN, TEST99999999999999999999",
                "LY, 999999999999999999999",
        "MN, 9999999999999999", "NI, TEST99999999999999999999", "SD, 99999999999999", "SO, 9999999999999999999",
        "YE, TEST9999999999999999999999", "PK, TEST0000AB9999999999", "UA, 99999900000AB999999999999",
                "IR, 9999999999999999999999"
    })
    void acceptsTheIbanFormatOfACountry(String country, String bban) {
        String iban = country + IbanUtil.calculateCheckDigit(country + "00" + bban) + bban;

        assertThat(AliasNormalizer.normalizeValue(AliasType.IBAN, iban)).isEqualTo(iban);
        assertThatThrownBy(() -> AliasNormalizer.normalizeValue(AliasType.IBAN, iban.replaceFirst("9$", "8")))
                .hasMessageContaining("check digits");
    }

    @Test
    void keepsTheStoredHashOfAnAlias() {
        AliasHash hash = new AliasHasher(42).hashAlias(AliasType.IBAN, "DE89370400440532013000");

        assertThat(hash.toApiString()).isEqualTo("8ef86eb1f164171be08a2021a061d828");
        assertThat(new AliasHasher(43).hashAlias(AliasType.IBAN, "DE89370400440532013000"))
                .isNotEqualTo(hash);
        assertThat(new AliasHasher(42)
                        .hashAlias(AliasType.EMAIL, "a@example.com")
                        .getType())
                .isEqualTo(AliasType.EMAIL);
    }
}
