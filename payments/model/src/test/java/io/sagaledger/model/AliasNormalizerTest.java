package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
