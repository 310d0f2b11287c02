package org.mailrewind.security;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PasswdFileTest {
    @TempDir
    Path directory;

    @Test
    void readsAFileAsUsersSaveIt() throws IOException {
        String text = String.join(
                "\r\n",
                "\uFEFFAnn@Example.com:{PLAIN}one two",
                "",
                "  # comment",
                "bob@example.com : {PLAIN}b#b:1000:1000::/home/bob::userdb_mail=maildir:~/Maildir",
                "ann@example.com:{PLAIN}one two  ");
        assertThat(readEntries(text.getBytes(UTF_8)))
                .containsExactly(
                        new PasswdFile.Entry(1, "ann@example.com", "{PLAIN}one two", OptionalLong.empty()),
                        new PasswdFile.Entry(4, "bob@example.com", "{PLAIN}b#b", OptionalLong.empty()));
    }

    @Test
    void namesEveryInvalidLineButNoPassword() {
        String text = "a@x:{PLAIN}hunter1\nb@x hunter2\nc@x:hunter3\nA@x:{PLAIN}hunter4\nd@x:{PLAIN}hunter:five\n";
        assertThatThrownBy(() -> readEntries(text.getBytes(UTF_8)))
                .hasMessageContainingAll(
                        "line 2: expected",
                        "line 3: the password has no",
                        "line 4: a@x has another password on line 1",
                        "line 5: a colon")
                .hasMessageNotContaining("hunter");
    }

    @Test
    void refusesAFileWithoutEntries() {
        assertThatThrownBy(() -> readEntries("# nobody\n".getBytes(UTF_8))).hasMessageContaining("has no address");
    }

    @Test
    void namesTheEncodingOfAFileThatIsNotUtf8() {
        assertThatThrownBy(() -> readEntries("a@x:{PLAIN}p\n".getBytes(UTF_16))).hasMessageContaining("not UTF-8");
    }

    @ParameterizedTest
    @CsvSource({
        "::::::userdb_quota_rule=*:storage=1G, 1073741824",
        "::::::userdb_quota_rule=*:storage=100, 102400",
        "::::::userdb_quota_rule=*:bytes=100, 100",
        "::::::userdb_quota_rule=*:storage=0, 0",
        "::::::userdb_quota_storage_size=2MB, 2097152",
        "::::userdb_quota_rule=*:bytes=1k, 1024",
        ":1:1:Ann B:/home/a:/usr/sbin/nologin:userdb_mail=maildir:~/M userdb_quota_rule=*:bytes=5M:messages=0, 5242880"
    })
    void readsTheQuotaInDovecotsUnits(String columns, long expectedBytes) throws IOException {
        assertThat(readEntries(("a@x:{PLAIN}p" + columns).getBytes(UTF_8))
                        .getFirst()
                        .quotaBytes())
                .hasValue(expectedBytes);
    }

    @ParameterizedTest
    @CsvSource({
        "::::::nologin, nologin",
        ":::::NoLogin=y, nologin",
        "::::::userdb_mail=maildir:~/M allow_nets=::1, allow_nets",
        "::::::fail, fail",
        "::::::proxy=y host=192.0.2.1, proxy",
        "::::::userdb_quota_rule=*:messages=10, *:messages=10",
        "::::::userdb_quota_rule=*:storage=1G userdb_quota_rule2=Trash:storage=+1M, trash:storage",
        "::::::userdb_quota_rule=*:storage=99999999999T, not a size"
    })
    void refusesARestrictionThatItCannotApply(String columns, String expectedCause) {
        assertThatThrownBy(() -> readEntries(("a@x:{PLAIN}p" + columns).getBytes(UTF_8)))
                .hasMessageContainingAll("line 1", expectedCause);
    }

    private List<PasswdFile.Entry> readEntries(byte[] content) throws IOException {
        return PasswdFile.readEntries(
                Files.write(directory.resolve("passwd"), content), address -> address.toLowerCase(Locale.ROOT));
    }
}
