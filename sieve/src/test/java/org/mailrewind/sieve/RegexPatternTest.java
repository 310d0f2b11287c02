package org.mailrewind.sieve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mailrewind.mime.ByteRange;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexPatternTest {
    @Test
    void everyCharacterWithACaseMappingMatchesItself() {
        for (int codePoint = 0x80; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
            if (Character.toUpperCase(codePoint) != codePoint || Character.toLowerCase(codePoint) != codePoint) {
                String text = Character.toString(codePoint);
                assertThat(matches(text, Collation.ASCII_CASEMAP, "a" + text)).isTrue();
                assertThat(matches("(?i)[" + text + "]", Collation.OCTET, "a")).isFalse();
            }
        }
    }

    @Test
    void wideRangeFoldsItsLetters() {
        assertThat(matches("^[\\x{0430}-\\x{FFFF}]+$", Collation.ASCII_CASEMAP, "Привет\u1c80"))
                .isTrue();
        assertThat(matches("[\\x{0400}-\\x{FFFF}]", Collation.ASCII_CASEMAP, "hello"))
                .isFalse();
    }

    @Test
    void longValueHasTheCharactersOfItsString() {
        byte[] octets = {'a', (byte) 0x80, (byte) 0x90, (byte) 0xBF, (byte) 0xC3, (byte) 0xE2, (byte) 0xED, (byte) 0xF0
        };
        Random random = new Random(1);
        byte[] bytes = new byte[300 * Utf8Chars.PIECE_BYTES];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = octets[random.nextInt(octets.length)];
        }
        ByteRange value = new ByteRange(bytes, 1, bytes.length - 1);
        String expected = value.toString();
        CharSequence chars = Utf8Chars.decode(value);

        assertThat(expected.contentEquals(chars)).isTrue();
        assertThat(chars.charAt(5)).isEqualTo(expected.charAt(5));
    }

    /** A flag group lets a repetition follow another, so this key nests 1,010 levels within the limit on elements. */
    @Test
    void onlyANewScriptIsRefusedForTheDepthOfAKey() throws SieveSyntaxException {
        String source = "require \"regex\"; if header :regex \"To\" \"a" + "{1}(?i)".repeat(1010) + "\" { discard; }";

        assertThat(SieveScript.compile(source).mayReadField("To")).isTrue();
        assertThatThrownBy(() -> SieveScript.compileNew(source, _ -> {})).hasMessageContaining("nests too deeply");
    }

    private static boolean matches(String key, Collation collation, String value) {
        return new RegexPattern(key, collation, false, _ -> {}).matches(ByteRange.of(value), _ -> {});
    }
}
