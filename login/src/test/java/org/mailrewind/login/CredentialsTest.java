package org.mailrewind.login;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CredentialsTest {
    @Test
    void plainResponseKeepsThePasswordBytes() {
        Credentials credentials = decodeFields("admin\0ann@example.com\0gr\u00fcn");

        assertThat(credentials.authorizationId()).isEqualTo("admin");
        assertThat(credentials.login()).isEqualTo("ann@example.com");
        assertThat(credentials.password().toByteArray()).containsExactly('g', 'r', 0xFC, 'n');
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ann@example.com\0secret", "\0ann@example.com\0secret\0"})
    void responseWithoutThreeFieldsNamesNoMailbox(String fields) {
        assertThat(decodeFields(fields).login()).isEmpty();
    }

    @Test
    void cancellationIsRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> Credentials.decodePlain("*"));
    }

    @Test
    void toStringOmitsThePassword() {
        assertThat(decodeFields("\0ann@example.com\0secret").toString())
                .contains("ann@example.com")
                .doesNotContain("secret");
    }

    private static Credentials decodeFields(String fields) {
        return Credentials.decodePlain(Base64.getEncoder().encodeToString(fields.getBytes(ISO_8859_1)));
    }
}
