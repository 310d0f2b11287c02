package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.putScript;
import static org.mailrewind.shard.machine.Requests.start;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.RenameScript;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.store.ScriptTable;

class ScriptCommandsTest extends ShardFixture {
    @Test
    void eachChangeIsAVerb() throws IOException {
        shard.write(putScript("b", "keep;", true));
        shard.write(putScript("a", "stop;", false));
        shard.write(renameScript("b", "c"));
        shard.restart();
        assertThat(readScripts().getScriptsList())
                .extracting(ScriptEntry::getName)
                .containsExactly("a", "c");
        assertThat(readScripts().getActiveName()).isEqualTo("c");
        assertThat(shard.<String>readMailbox(mailbox -> ScriptCommands.readSource(mailbox, "c")))
                .isEqualTo("keep;");

        shard.write(start().setActivateScript(""));
        shard.write(start().setDeleteScript("c"));
        assertThat(readScripts().getScriptsList())
                .extracting(ScriptEntry::getName)
                .containsExactly("a");
        assertThat(shard.listHistory())
                .extracting(record -> ScriptSets.describeChange(record.getVerb().getChangeScript()))
                .containsExactly(
                        "store and activate b (5 bytes)",
                        "store a (5 bytes)",
                        "rename b to c",
                        "deactivate",
                        "delete c");
    }

    @Test
    void refusalChangesNothing() {
        for (int index = 0; index < ScriptSets.MAX_SCRIPT_COUNT; index++) {
            shard.write(putScript(
                    "s" + index, " ".repeat(ScriptSets.MAX_TOTAL_BYTES / ScriptSets.MAX_SCRIPT_COUNT), index == 0));
        }
        ScriptSet expected = readScripts();
        assertRefusal(putScript("new", "", false), FailureCode.FAILURE_CODE_LIMIT_EXCEEDED);
        assertRefusal(putScript("s1", " ".repeat(20_000), false), FailureCode.FAILURE_CODE_OVER_QUOTA);
        assertRefusal(putScript("a\nb", "", false), FailureCode.FAILURE_CODE_INVALID_ARGUMENT);
        assertRefusal(start().setActivateScript("new"), FailureCode.FAILURE_CODE_NO_SUCH_SCRIPT);
        assertRefusal(start().setDeleteScript("s0"), FailureCode.FAILURE_CODE_NOT_PERMITTED);
        assertRefusal(renameScript("s1", "s2"), FailureCode.FAILURE_CODE_ALREADY_EXISTS);
        assertRefusal(renameScript("s1", ""), FailureCode.FAILURE_CODE_INVALID_ARGUMENT);
        assertThat(readScripts()).isEqualTo(expected);
    }

    @Test
    void replacedSourceExpiresWithTheHistory() {
        shard.write(putScript("a", "# first", true));
        long firstVersion = readScripts().getScripts(0).getVersion();
        shard.expireHistory();
        shard.write(putScript("a", "# second", false));
        shard.reclaimExpiredRows();
        assertThat(readSource(firstVersion)).isEqualTo("# first");

        shard.expireHistory();
        assertThatThrownBy(() -> readSource(firstVersion)).isInstanceOf(IllegalStateException.class);
        assertThat(readSource(readScripts().getScripts(0).getVersion())).isEqualTo("# second");
    }

    private static MailboxRequest.Builder renameScript(String name, String newName) {
        return start().setRenameScript(RenameScript.newBuilder().setName(name).setNewName(newName));
    }

    private ScriptSet readScripts() {
        return shard.readMailbox(mailbox -> new ScriptTable(mailbox).readCurrentSet());
    }

    private String readSource(long version) {
        return shard.readMailbox(mailbox -> new ScriptTable(mailbox).readSource(version));
    }

    private void assertRefusal(MailboxRequest.Builder request, FailureCode expected) {
        assertThat(shard.tryWrite(request).getFailure().getCode()).isEqualTo(expected);
    }
}
