package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.putScript;
import static org.mailrewind.shard.machine.Requests.start;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenameScript;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.FilterUsage;
import org.mailrewind.store.Keys;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;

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

    @Test
    void replacedScriptsAreRetainedBytesUpToALimit() {
        String source = " ".repeat(ScriptSets.MAX_SCRIPT_BYTES);
        for (long sizeBytes = 0; sizeBytes <= FilterUsage.MAX_BYTES + source.length(); sizeBytes += source.length()) {
            if (shard.tryWrite(putScript("a", source, false)).hasFailure()) {
                break;
            }
        }
        assertRefusal(putScript("b", source, false), FailureCode.FAILURE_CODE_OVER_QUOTA);
        assertThat(shard.read(ShardView::getRetainedBytes)).isGreaterThan(FilterUsage.MAX_BYTES);
        shard.write(putScript("a", "keep;", true));

        shard.expireHistory();
        assertThat(shard.read(ShardView::getRetainedBytes)).isZero();
        shard.write(putScript("b", source, false));
    }

    @Test
    void rowsFromBelowLevel5AreNeverCounted() throws IOException {
        startShardAt(FeatureLevel.RELEASE_0_4);
        shard.write(putScript("a", " ".repeat(100_000), false));
        shard.write(putScript("a", " ".repeat(10_000), false));
        deliverWithOutgoingMail("old");
        long oldBytes = shard.read(ShardView::getRetainedBytes);
        assertThat(oldBytes).isLessThan(1000);
        shard.featureLevel = FeatureLevel.LATEST;
        shard.write(putScript("a", "", false));
        deliverWithOutgoingMail("new");
        assertThat(shard.read(ShardView::getRetainedBytes) - oldBytes).isBetween(10_000L + 20_000 + 3200, 35_000L);

        shard.control(ControlRequest.newBuilder()
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                        .setAddress(Requests.ADDRESS)
                        .setOperationId(1)));
        shard.expireHistory();
        shard.expireHistory();
        assertThat(shard.read(ShardView::getRetainedBytes)).isZero();
        assertThat(shard.dumpRows(Family.STATE)).hasSize(1);
    }

    @Test
    void mailboxAboveItsLimitsCanReplaceAScript() {
        // As after a repair.
        shard.execute(transaction -> {
            ScriptSet.Builder scripts = ScriptSet.newBuilder();
            StoredMailbox mailbox = transaction.getReader().findMailbox(TestShard.MAILBOX);
            for (int index = 0; index <= ScriptSets.MAX_SCRIPT_COUNT; index++) {
                scripts.addScriptsBuilder()
                        .setName("s" + (100 + index))
                        .setVersion(1000)
                        .setSizeBytes(20_000);
            }
            new ScriptTable(mailbox).putSource(1000, ByteString.EMPTY);
            new ScriptTable(mailbox).replaceSet(scripts.build(), 1000);
            ((ShardWriter) transaction.getReader()).putHead(mailbox.id, mailbox.head);
        });

        shard.write(putScript("s100", " ".repeat(20_000), true));
        assertRefusal(putScript("s100", " ".repeat(20_001), true), FailureCode.FAILURE_CODE_OVER_QUOTA);
        assertRefusal(putScript("new", "", false), FailureCode.FAILURE_CODE_LIMIT_EXCEEDED);
    }

    @Test
    void mailboxAtItsLimitTracksOnlyTheSiteFiltersIds() {
        // Two million rows would take too long to write.
        shard.execute(transaction -> transaction
                .getReader()
                .rows
                .put(
                        Family.STATE,
                        Keys.of(TestShard.MAILBOX, 'i'),
                        new Encoder()
                                .putSigned(0)
                                .putSigned(FilterUsage.MAX_BYTES)
                                .putSigned(0)
                                .putSigned(0)
                                .build()));
        Command.Builder command = TestShard.prepare(Requests.deliver("a"), "INBOX");
        command.getMailboxBuilder()
                .addAllTrackedIdHashes(List.of(1L, 2L))
                .getUserFilterBuilder()
                .addTrackedIdHashes(2);
        shard.apply(command);

        assertThat(shard.<Long>readMailbox(mailbox -> new TrackedIdTable(mailbox).findTimeMs(1)))
                .isPositive();
        assertThat(shard.<Long>readMailbox(mailbox -> new TrackedIdTable(mailbox).findTimeMs(2)))
                .isZero();
    }

    /** Queues a rejection of 20,000 bytes, and tracks 100 ids. */
    private void deliverWithOutgoingMail(String subject) {
        Command.Builder command = TestShard.prepare(Requests.deliver(subject), "INBOX");
        command.getMailboxBuilder()
                .setScriptPosition(shard.readMailbox(mailbox -> mailbox.head.scriptPosition))
                .addAllTrackedIdHashes(LongStream.range(0, 100).boxed().toList())
                .addOutgoingMailBuilder()
                .setText("x".repeat(20_000))
                .getActionBuilder()
                .setKind(OutgoingKind.OUTGOING_KIND_REJECTION)
                .setRecipient("bob@example.net");
        assertThat(((MailboxResponse) shard.apply(command)).hasDelivered()).isTrue();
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
