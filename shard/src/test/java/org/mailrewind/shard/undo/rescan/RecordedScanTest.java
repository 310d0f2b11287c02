package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Objects;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.mailrewind.shard.proto.ScanRecord;
import org.mailrewind.shard.undo.state.ScannerFields;

class RecordedScanTest {
    private static final String QUEUE_ID = "4A1";
    private static final String UPSTREAM_FIELD = "X-Spam-Checker: upstream";

    @Test
    void answerKeepsTheFieldsOfALaterMilter() throws Exception {
        byte[] stored = String.join(
                        "\r\n",
                        "Received: from a (a [192.0.2.1]) by mx (Postfix) id " + QUEUE_ID + "; date",
                        UPSTREAM_FIELD,
                        "X-Spam-Level: ******",
                        "X-Spam: Yes",
                        "X-Spam-Flag: YES",
                        "X-Spam-Checker: later milter",
                        "\r\n")
                .getBytes(UTF_8);
        ScanRecord record = ScanRecord.newBuilder()
                .addRequestHeaders(ByteString.copyFromUtf8("Queue-ID:" + QUEUE_ID))
                .setFieldHashes(ByteString.copyFrom(DigestUtils.sha256(QUEUE_ID + UPSTREAM_FIELD), 0, Integer.BYTES))
                .addChangedFieldNames(ByteString.copyFromUtf8("x-spam-level"))
                .addChangedFieldNames(ByteString.copyFromUtf8("x-spam"))
                .build();
        RspamdReply reply = RspamdReplies.parse(
                "{\"action\": \"no action\", \"messages\": {\"mailrewind_spam_field\": \"X-Spam\"}}".getBytes(UTF_8));
        RecordedScan scan = Objects.requireNonNull(RecordedScan.restore(record, ScanInput.parse("", stored)));

        String header = new String(ScannerFields.replace(stored, scan.createScanAnswer(reply)), UTF_8);

        assertThat(header.lines().filter(line -> line.startsWith("X-Spam")))
                .containsExactly(UPSTREAM_FIELD, "X-Spam-Checker: later milter", "X-Spam-Flag: YES");
    }
}
