package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.mailrewind.mime.Bytes;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;

/** A Jazzer target. The input is a script, a NUL and an email. A script is refused or yields valid targets. */
public final class SieveFuzzTarget {
    private SieveFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        int scriptEnd = Bytes.find(input, 0, input.length, '\0');
        SieveScript script;
        try {
            script = SieveScript.compile(new String(input, 0, scriptEnd, UTF_8));
        } catch (SieveSyntaxException e) {
            assertThat(e.getMessage()).doesNotContain("\n");
            return;
        }
        ByteBuffer email = ByteBuffer.wrap(input).position(Math.min(scriptEnd + 1, input.length));
        List<SieveTarget> targets = script.evaluate(
                new SieveInput("", "a+b@example.com", email.remaining(), email, () -> email, String::isEmpty));
        assertThat(targets).hasSizeLessThanOrEqualTo(SieveScript.MAX_TARGET_COUNT);
        assertThat(targets).map(SieveTarget::folder).doesNotHaveDuplicates();
        for (SieveTarget target : targets) {
            assertThat(FolderNames.validate(target.folder())).isEqualTo(target.folder());
            assertThat(Flags.hasKeyword(Flags.parse(target.flags()), Flags.UNDO_NOTICE_KEYWORD))
                    .isFalse();
        }
    }
}
