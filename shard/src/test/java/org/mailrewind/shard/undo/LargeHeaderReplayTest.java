package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.TestFilter;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.shard.machine.Requests;

/** Repairs of mail whose header block exceeds what a live filter sees. */
class LargeHeaderReplayTest extends UndoFixture {
    private static final String FILE_SPAM = "if header :is \"X-Spam\" \"Yes\" { fileinto \"Junk\"; }";
    private static final int LINE_BYTES = 100;

    /** The tested field ends before, straddles, and follows the end of the stored header block. */
    @ParameterizedTest
    @ValueSource(ints = {600_000, (1 << 20) - 25, 3_000_000})
    void repairAndFilterTestSeeAFieldAfterPadding(int paddingBytes) {
        uploadEmail("padded", createPadding("X-Padding", paddingBytes) + "X-Spam:\r\n Yes\r\n\r\nText\r\n");
        uploadEmail("quoted", createPadding("X-Padding", paddingBytes) + "\r\nX-Spam: Yes\r\n");

        assertThat(call(ControlRequest.newBuilder()
                                .setTestFilter(TestFilter.newBuilder().setSource(EXTENSIONS + FILE_SPAM)))
                        .getVerdictChangesList())
                .extracting(VerdictChange::getNewFolder)
                .containsExactlyInAnyOrder("INBOX", "Junk");
        runUndo(createFilterRepair(FILE_SPAM));
        assertThat(listMessages()).containsExactly("INBOX: quoted", "Junk: padded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"spamtest \"10\"", "duplicate", "duplicate :header \"x-id\""})
    void extensionTestsSeeAFieldAfterPadding(String test) {
        String header = createPadding("X-Padding", 600_000) + "\uD83D\uDE00: a\r\nMessage-ID: <1@a>\r\nX-Id: 1\r\n";
        uploadEmail("first", header + "\r\n");
        uploadEmail("second", header + "X-Spam-Score: 20\r\n\r\n");

        runUndo(createFilterRepair("require \"spamtest\"; if " + test + " { fileinto \"Junk\"; }"));

        assertThat(listMessages()).containsExactly("INBOX: first", "Junk: second");
    }

    @Test
    void testedFieldsAboveTheLimitKeepTheRecordedVerdictUnlessItDiscards() {
        activateFilter(FILE_SPAM + " else { discard; }");
        uploadEmail("spam", "X-Spam: Yes\r\n" + createPadding("Cc", 600_000) + "\r\nText\r\n");
        uploadEmail("discarded", createPadding("Cc", 600_000) + "\r\nText\r\n");
        String repairedSource = FILE_SPAM + " elsif header :is \"Cc\" \"ann\" { discard; }";

        assertThat(call(ControlRequest.newBuilder()
                                .setTestFilter(TestFilter.newBuilder().setSource(EXTENSIONS + repairedSource)))
                        .getVerdictChangesList())
                .extracting(VerdictChange::getNewFolder)
                .containsExactlyInAnyOrder("INBOX", "Junk");
        assertThat(replayUndo(createFilterRepair(repairedSource)).getUnchangedTotalsList())
                .singleElement()
                .satisfies(total -> {
                    assertThat(total.getReason()).isEqualTo("header-too-large");
                    assertThat(total.getVerdicts().getCount()).isOne();
                });
        runStep(UndoStep.UNDO_STEP_COMMIT);
        verifyUndo();
        assertThat(listMessages()).containsExactly("INBOX: discarded", "Junk: spam");
    }

    @ParameterizedTest
    @CsvSource({"keep;,INBOX", "discard;,INBOX", "fileinto \"Junk\";,Junk"})
    void testedFieldsAboveTheLimitKeepTheVerdictOfAnEarlierRepair(String earlierSource, String expectedFolder) {
        activateFilter("fileinto \"Trash\";");
        uploadEmail("padded", createPadding("Cc", 600_000) + "\r\nText\r\n");
        runUndo(createFilterRepair(earlierSource));

        for (String name : List.of("ann", "bob")) {
            runUndo(createFilterRepair("if header :is \"Cc\" \"" + name + "\" { discard; }"));
            assertThat(listMessages()).containsExactly(expectedFolder + ": padded");
        }
    }

    @Test
    void testedFieldsAboveTheLimitAreARuntimeError() {
        uploadEmail("padded", createPadding("Cc", 600_000) + "Cc: ann\r\n\r\nText\r\n");

        runUndo(createFilterRepair("if not header :is \"Cc\" \"ann\" { discard; }"));

        assertThat(listMessages()).containsExactly("INBOX: padded");
    }

    private static String createPadding(String name, int sizeBytes) {
        return createField(name, LINE_BYTES).repeat(sizeBytes / LINE_BYTES - 1)
                + createField(name, LINE_BYTES + sizeBytes % LINE_BYTES);
    }

    private static String createField(String name, int sizeBytes) {
        return name + ":" + "x".repeat(sizeBytes - name.length() - ":\r\n".length()) + "\r\n";
    }

    private void uploadEmail(String subject, String remainder) {
        ByteString email = ByteString.copyFromUtf8("Subject: " + subject + "\r\n" + remainder);
        MailboxRequest.Builder request = Requests.deliver(subject);
        request.getDeliverBuilder()
                .setContent(EmailUploader.upload(shard, Requests.ADDRESS, email.asReadOnlyByteBuffer())
                        .join());
        call(request);
    }
}
