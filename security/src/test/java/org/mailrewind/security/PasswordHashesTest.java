package org.mailrewind.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordHashesTest {
    /** The output of {@code doveadm pw -s SCHEME -p 'pässword 1'}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{ARGON2ID}$argon2id$v=19$m=65536,t=3,p=1$SqlROFTbdkm9rNHa9rT9ig$0vb6w79cOtZZiFa6Vx/HWf0LaJ7CwxA/iiwKY5kx1ho",
                "{ARGON2I}$argon2i$v=19$m=32768,t=4,p=1$us6aHxib4WAQmWhg4pyYJg$s3Csb3jtn9Bo5q2BjcntK//2ExEt2UkodAAd0oAv/pU",
                "{BLF-CRYPT}$2y$05$rHMkave0j3goWzDB9TDYau5DUwJEQnoGRel58MeUUMcTXVwUIHLYq",
                "{SHA512-CRYPT}$6$spH.22hrvXnXoJD6$wt6TfPySi62moHyCX4ND67303xm4HKkhnHVU4MpO.jeTNE74tRUh3b85EL6hLqfaKENWd/q1EkAa.fDXzv8pe0",
                "{sha256-crypt}$5$PCmTiBlBE0EaTAlC$9YYbcTLZuLzXDGsxTf4GnfAuf2E0OEilP1thjbtthD7",
                "{PBKDF2}$1$i2uFkGqTHJj5g0de$5000$77898d873fd1968a70a0ceb745b4a3d7d5302cad",
                "{SSHA256}nf8/DzImDBWIyRYq0p8zalVgsbYFWMGM2KIzFajmbmWpAEzV",
                "{SSHA512}gwLkMKeEoS8/BSB22svmK4oVynbLUJc47z2SS/Si1Eoq+3Qj3sJ9/e16jDCjJQuvjqf7LsaGM+1BZCihlQWQ0X23rx0=",
                "{MD5-CRYPT}$1$SFYI7CY1$ItdQPHkzPyE9vPH.mHFZx0",
                "$1$SFYI7CY1$ItdQPHkzPyE9vPH.mHFZx0",
                "{MD5.HEX}2431243331505765634a71244b497571672f4f55334630305061744e656276386d2e",
                "{MD5}$1$31PWecJq$KIuqg/OU3F00PatNebv8m.",
                "{SSHA}Lvt7bzbfesHtIDIDDsWawnCjQdX/ScFh",
                "{SSHA.HEX}bdc2866115a70bbbec582cf74502ea6efe1352ca207b69b1",
                "{SSHA256.b64}Jy9DH8sUUWqqowQhogR99sWWQeYZJRKqIC7P4ybkY52Uq3/P",
                "{BLF-CRYPT.BASE64}JDJ5JDA1JDVJT2JqbWo3ZXhxZ1ZWV2tmVlRFbnVrQkYydlpFZ2pYbFRBQjB3U0NxWkFwTUtoeUl4RlRX",
                "{SHA}wBFJYYjnh5eS5Eft5JORpd7Gkko=",
                "{SHA256}f7RERuWhObO3oHciFhtpNCnGhD0FNBL7CyE3AkK4vbA=",
                "{SMD5}jLXJXfqMh/Nz6lk6M8+pc++pmKU=",
                "{PLAIN-MD5}ee0a0fa09df7c1e10c13c2792a1c5fba",
                "{PLAIN-MD5.B64}7goPoJ33weEME8J5Khxfug==",
                "{LDAP-MD5}7goPoJ33weEME8J5Khxfug==",
                "{CRYPT}$2y$05$CGcQ7WtO7qIwxQYcasPxVOwd3fgww8ix6PNF2skrVIdN4n1hl66ja",
                "$2y$05$CGcQ7WtO7qIwxQYcasPxVOwd3fgww8ix6PNF2skrVIdN4n1hl66ja"
            })
    void verifiesDovecotHashes(String hash) {
        assertThat(PasswordHashes.toStoredHash(hash)).isEqualTo(hash);
        assertThat(PasswordHashes.verifyPassword("pässword 1", hash)).isTrue();
        assertThat(PasswordHashes.verifyPassword("pässword 2", hash)).isFalse();
        assertThat(PasswordHashes.verifyPassword("", hash)).isFalse();
        assertThat(PasswordHashes.isWeak(hash)).isEqualTo(hash.matches("(\\$1|\\{(S?SHA\\d*[.}]|[A-Z-]*MD5)).*"));

        String wrapped = PasswordHashes.wrapIfWeak(hash);
        assertThat(PasswordHashes.isWrapped(wrapped))
                .isEqualTo(PasswordHashes.isWeak(hash))
                .isEqualTo(PasswordHashes.isWrappable(hash));
        assertThat(PasswordHashes.wrapIfWeak(wrapped)).isEqualTo(wrapped);
        if (PasswordHashes.isWeak(hash)) {
            assertThat(PasswordHashes.verifyPassword("pässword 1", wrapped)).isTrue();
            assertThat(PasswordHashes.verifyPassword("pässword 2", wrapped)).isFalse();
        }
    }

    @Test
    void hashesPlaintextWithARandomSalt() {
        String hash = PasswordHashes.toStoredHash("{plain}se}cret");
        assertThat(hash)
                .startsWith("{ARGON2ID}$argon2id$v=19$m=19456,t=2,p=1$")
                .isNotEqualTo(PasswordHashes.toStoredHash("{plain}se}cret"));
        assertThat(PasswordHashes.verifyPassword("se}cret", hash)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "hunter2 | no {SCHEME} prefix",
                "{PLAIN} | empty",
                "{CRAM-MD5}hunter2 | CRAM-MD5 is not supported",
                "{MD5}hunter2 | not a valid MD5",
                "{SSHA}hunter2 | not a valid SSHA",
                "{PLAIN.HEX}hunter2 | not a valid PLAIN.HEX",
                "{SHA512-CRYPT}$6$hunter2$truncated | not a valid SHA512-CRYPT",
                "{BLF-CRYPT}$2y$31$rHMkave0j3goWzDB9TDYau5DUwJEQnoGRel58MeUUMcTXVwUIHLYq | cost 31 is outside",
                "{ARGON2ID}$argon2id$v=19$m=99999999,t=3,p=1$SqlROFTbdkm9rNHa9rT9ig$0vb6w79cOtZZiFa6Vx/HWf | memory"
            })
    void refusesInvalidFieldsWithoutQuotingThem(String field, String expectedCause) {
        assertThatThrownBy(() -> PasswordHashes.validateField(field))
                .hasMessageContaining(expectedCause)
                .hasMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{PLAIN.B64}cMOkc3N3b3JkIDE=", "{PLAIN.HEX}70c3a47373776f72642031"})
    void decodesPlaintextBeforeHashingIt(String field) {
        assertThat(PasswordHashes.verifyPassword("pässword 1", PasswordHashes.toStoredHash(field)))
                .isTrue();
    }
}
