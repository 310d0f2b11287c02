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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
                        new PasswdFile.Entry(1, "ann@example.com", "{PLAIN}one two"),
                        new PasswdFile.Entry(4, "bob@example.com", "{PLAIN}b#b"));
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
    void namesTheEncodingOfAFileThatIsNotUtf8() {
        assertThatThrownBy(() -> readEntries("a@x:{PLAIN}p\n".getBytes(UTF_16))).hasMessageContaining("not UTF-8");
    }

    private List<PasswdFile.Entry> readEntries(byte[] content) throws IOException {
        return PasswdFile.readEntries(
                Files.write(directory.resolve("passwd"), content), address -> address.toLowerCase(Locale.ROOT));
    }
}
