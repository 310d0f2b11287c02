package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.deliver;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.HaltException;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.kv.Family;

class UnknownRecordTest extends ShardFixture {
    private static final UnknownFieldSet FIELD_999 = UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    static Stream<Arguments> listUnknownEntries() {
        Command.Builder nestedField = TestShard.prepare(deliver("second"), "INBOX");
        nestedField.getMailboxBuilder().getVerdictBuilder().getTargetsBuilder(0).setUnknownFields(FIELD_999);
        MailboxRequest.Builder unknownEnumValue =
                Requests.start().setStoreFlags(StoreFlags.newBuilder().setOperationValue(99));
        UndoCommand undoCommand =
                UndoCommand.newBuilder().setUnknownFields(FIELD_999).build();
        return Stream.of(
                Arguments.of(
                        "field 999 of mailrewind.shard.Command",
                        encodeEntry(Command.newBuilder().setUnknownFields(FIELD_999))),
                Arguments.of(
                        "field 999 of mailrewind.client.MailboxRequest",
                        encodeEntry(TestShard.prepare(Requests.start().setUnknownFields(FIELD_999)))),
                Arguments.of("field 999 of mailrewind.model.Target", encodeEntry(nestedField)),
                Arguments.of(
                        "value 99 of mailrewind.model.FlagOperation", encodeEntry(TestShard.prepare(unknownEnumValue))),
                Arguments.of(
                        "field 999 of mailrewind.shard.UndoCommand",
                        encodeEntry(Command.newBuilder().setUndo(undoCommand.toByteString()))),
                Arguments.of(
                        "feature level 99",
                        Entry.newBuilder().setFeatureLevel(99).build().toByteString()),
                Arguments.of("unknown format", ByteString.copyFrom(new byte[] {0})));
    }

    private static ByteString encodeEntry(Command.Builder command) {
        return Entry.newBuilder()
                .addCommands(TestShard.prepare(deliver("first"), "INBOX"))
                .addCommands(command)
                .build()
                .toByteString();
    }

    @ParameterizedTest
    @MethodSource("listUnknownEntries")
    void unknownRecordHaltsTheReplicaAndItsEntryLeavesNoTrace(String expectedCause, ByteString entry)
            throws IOException {
        try (UndoService undo = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry())) {
            shard.undoApplier = undo.create(null)::apply;
            shard.restart();
            List<String> rowsBefore = shard.dumpRows(Family.META);

            assertThatThrownBy(() -> shard.getMachine().apply(100, entry, null))
                    .isInstanceOf(HaltException.class)
                    .hasMessageContaining(expectedCause);

            shard.restart();
            assertThat(shard.dumpRows(Family.META)).isEqualTo(rowsBefore);
            assertThat(shard.listMessages("INBOX")).isEmpty();
        }
    }

    @Test
    void emptyCommandIsABarrier() {
        assertThat(shard.apply(Command.newBuilder())).isEqualTo(true);
    }

    @Test
    void throwingCommandIsRolledBackAndReported() throws IOException {
        List<RuntimeException> failures = new ArrayList<>();
        shard.listener = new ShardStateMachine.Listener() {
            @Override
            public void onFolderChanged(MailboxId mailbox, long folderId) {}

            @Override
            public void onCommandFailure(RuntimeException cause) {
                failures.add(cause);
            }
        };
        shard.restart();
        RuntimeException bug = new IllegalStateException("expected by the test");
        ByteString key = ByteString.copyFromUtf8("key");

        for (RuntimeException exception :
                List.of(bug, new RefusedException(FailureCode.FAILURE_CODE_NOT_PERMITTED, "refused"))) {
            assertThatThrownBy(() -> shard.execute(transaction -> {
                        transaction.putRow(key, key);
                        throw exception;
                    }))
                    .isSameAs(exception);
        }
        shard.write(deliver("later"), "INBOX");

        assertThat(failures).containsExactly(bug);
        assertThat(shard.dumpRows(Family.META))
                .noneMatch(row -> row.contains(HexFormat.of().formatHex(key.toByteArray())));
        assertThat(shard.listMessages("INBOX")).hasSize(1);
    }
}
