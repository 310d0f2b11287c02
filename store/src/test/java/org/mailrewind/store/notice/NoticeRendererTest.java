package org.mailrewind.store.notice;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.model.proto.RepairKind;

class NoticeRendererTest {
    private static final String HOSTILE = "a\"\\\r\n--=_notice--\r\n\u202e\u2028\u0085é€😀\ud800";

    /** Stored notices must keep their bytes. If this fails, add a format version; do not change the files. */
    @ParameterizedTest
    @ValueSource(strings = {"filter", "client", "operation", "general", "follow-up", "worded", "worded-follow-up"})
    void version1IsFrozen(String name) throws IOException {
        NoticeRenderer renderer = NoticeRenderer.of(
                createRoot(name.equals("filter") || name.equals("worded") ? 6 : 1, name.endsWith("follow-up")),
                switch (name) {
                    case "filter" -> createDefault(RepairKind.REPAIR_KIND_FILTER);
                    case "client" -> createDefault(RepairKind.REPAIR_KIND_CANCELLED_CLIENT);
                    case "operation" -> createDefault(RepairKind.REPAIR_KIND_CANCELLED_OPERATION);
                    case "worded", "worded-follow-up" -> createWording();
                    default -> NoticeWording.getDefaultInstance();
                });
        Path file = Path.of("src/test/resources/notices/" + name + ".txt");

        byte[] expected = Files.readString(file).replace("\n", "\r\n").getBytes(UTF_8);
        assertThat(renderer.render()).isEqualTo(expected);
        assertThat(renderer.computeSizeBytes()).isEqualTo(expected.length);
        assertThat(renderer.computeHeaderSizeBytes()).isEqualTo(HeaderBlock.findEnd(ByteBuffer.wrap(expected)));
    }

    @Test
    void anyTextKeepsTheSizeTheLinesAndTheStructure() throws IOException {
        Random random = new Random(1);
        int[] alphabet = HOSTILE.codePoints().toArray();
        NoticeWording wording = NoticeWording.newBuilder()
                .setText(NoticeWordings.encodeText("😀".repeat(1000) + " word".repeat(500)))
                .setSender(NoticeWordings.encodeSender("\"".repeat(380) + " <a@example.org>"))
                .addAllPhrases(
                        NoticeWordings.encodePhrases(_ -> Optional.of("x".repeat(NoticeWordings.MAX_PHRASE_BYTES))))
                .build();
        for (int round = 0; round < 300; round++) {
            StringBuilder text = new StringBuilder("😀".repeat(round % 3 == 0 ? round : 0));
            random.ints(round, 0, alphabet.length).forEach(index -> text.appendCodePoint(alphabet[index]));
            NoticeSummary summary = new NoticeSummary();
            summary.addChange(createChange(round, text + HOSTILE));
            summary.addFolder(FolderRecord.newBuilder().setName(text + HOSTILE).build());
            NoticeRoot root = summary.buildRoot(NoticeRoot.newBuilder().setRecipient("ann@example.org"));

            byte[] email = NoticeRenderer.of(NoticeRoot.parseFrom(root.toByteArray()), wording)
                    .render();

            assertThat(email).hasSize(NoticeRenderer.of(root, wording).computeSizeBytes());
            assertThat(new String(email, ISO_8859_1).lines())
                    .allMatch(line -> line.length() <= 998)
                    .filteredOn(line -> line.startsWith("--"))
                    .containsExactly("--=_notice", "--=_notice", "--=_notice--");
        }
    }

    @Test
    void offlineChangesAreMentionedOnlyWithMovedMessages() {
        NoticeWording wording =
                NoticeWording.newBuilder().setMentionsOfflineChanges(true).build();
        NoticeRoot root = createRoot(6, false);
        NoticeRoot withoutMoves = root.toBuilder()
                .setChangeCounts(ChangeKind.CHANGE_KIND_MOVED_VALUE, 0)
                .build();

        assertThat(NoticeRenderer.of(root, wording).renderText()).contains("while offline");
        assertThat(NoticeRenderer.of(withoutMoves, wording).renderText()).doesNotContain("while offline");
    }

    @Test
    void dateBefore1970IsValid() {
        NoticeChange.Builder change = createChange(0, "a").toBuilder();
        change.getEmailBuilder().setDateSeconds(-1);

        assertThat(NoticeRenderer.of(createRoot(1, false), NoticeWording.getDefaultInstance())
                        .renderWholeJson(
                                NoticePage.newBuilder().addChanges(change).build()))
                .contains("\"date\":\"1969-12-31T23:59:59Z\"");
    }

    @Test
    void textListsFiftyRecordsAndCountsTheRest() {
        NoticeRoot root = createRoot(200, false);
        NoticeRenderer renderer = NoticeRenderer.of(root, NoticeWording.getDefaultInstance());

        assertThat(root.getListed().getChangesList())
                .hasSize(50)
                .allMatch(listed -> listed.getChange().getCompensation());
        assertThat(renderer.isSelfContained()).isFalse();
        assertThat(renderer.renderText())
                .endsWith(
                        "\r\n\r\nFurther changes, not listed here: 349\r\nThe attached file changes.json lists every change.\r\n");
    }

    @Test
    void wordingIsNormalizedOrRefused() {
        assertThat(NoticeWordings.encodeText("\uFEFFone \r\n\r\n  two\rthree\n\n"))
                .isEqualTo("one\r\n\r\n  two\r\nthree\r\n");
        assertThat(NoticeWordings.encodeSender(" \"Desk, Inc.\"<Help@Bücher.example> "))
                .isEqualTo("\"Desk, Inc.\" <Help@xn--bcher-kva.example>");
        assertThatThrownBy(() -> NoticeWordings.encodeSender("Help desk")).hasMessageContaining("must have the form");
        assertThatThrownBy(() -> NoticeWordings.encodeSubject("a\r\nBcc: b")).hasMessageContaining("U+000D");
        assertThatThrownBy(() -> NoticeWordings.encodeText("--=_notice--")).hasMessageContaining("boundary");
        assertThatThrownBy(() -> NoticeWordings.encodeText("x".repeat(20_000))).hasMessageContaining("16384 bytes");
    }

    private static NoticeWording createDefault(RepairKind kind) {
        return NoticeWording.newBuilder().setRepairKind(kind).build();
    }

    private static NoticeWording createWording() {
        return NoticeWording.newBuilder()
                .setSender("Hilfe <hilfe@example.de>")
                .setSubject("=?UTF-8?B?R3LDvMOfZQ==?=")
                .setText("Grüße\r\n")
                .addAllPhrases(IntStream.range(0, 35)
                        .mapToObj(index -> "<phrase " + index + ">")
                        .toList())
                .build();
    }

    private static NoticeRoot createRoot(int changeCount, boolean isFollowUp) {
        NoticeSummary summary = new NoticeSummary();
        List<String> texts = List.of("Invoice", HOSTILE, "", "long ".repeat(40));
        for (int index = 0; index < changeCount; index++) {
            summary.addChange(createChange(index, texts.get(index % texts.size())));
            if (index > 0) {
                summary.addFolder(FolderRecord.newBuilder()
                        .setName("Folder " + index)
                        .setKindValue(index % 4)
                        .build());
            }
        }
        return summary.buildRoot(NoticeRoot.newBuilder()
                .setUndo(7)
                .setRecipient("ann@example.org")
                .setMailboxId(-2)
                .setTimeMs(1_799_393_585_123L)
                .setFollowUpRevision(isFollowUp ? 3 : 0));
    }

    private static NoticeChange createChange(int index, String text) {
        ChangeRecord.Builder change = ChangeRecord.newBuilder()
                .setMessageId(index + 1)
                .setEmailId(index + 0xab)
                .setKindValue(index % 4)
                .setReasonValue(index % 5)
                .setCompensation(index % 2 == 1)
                .setBefore(MessageImage.newBuilder()
                        .setFolder(text + "1")
                        .setFlags(FlagSet.newBuilder().setSystem(31).addKeywords("$Label")));
        if (change.getKind() != ChangeKind.CHANGE_KIND_REMOVED) {
            change.getAfterBuilder().setFolder(text + "2");
        }
        return NoticeChange.newBuilder()
                .setChange(change)
                .setEmail(EmailDescription.newBuilder()
                        .setSubject(text)
                        .setSender(text)
                        .setDateSeconds(999_999_999L * (index % 7)))
                .build();
    }
}
