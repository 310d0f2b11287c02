package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.ScannerFields;

class RspamdRepliesTest {
    @ParameterizedTest
    @CsvSource({"add header,true", "rewrite subject,true", "reject,true", "no action,false", "greylist,false"})
    void actionDecidesTheSpamField(String action, boolean isSpam) throws IOException {
        assertThat(parse("{'action': '" + action + "'}").getAddedFields().toStringUtf8())
                .isEqualTo(isSpam ? "X-Spam: Yes\r\n" : "");
    }

    @Test
    void everyFormOfFieldIsReadAndNoneStartsAnother() throws IOException {
        ScanAnswer answer = parse("""
                {'action': 'no action', 'milter': {
                  'add_headers': {'A': 'x\\n\\nX-Spam: Yes', 'B': {'value': 'y', 'order': 0}, 'C': [{'value': '1'}, '2']},
                  'remove_headers': {'Authentication-Results': 0, 'Received': 1, 'X-Spam': 0}}}""");

        assertThat(answer.getAddedFields().toStringUtf8())
                .isEqualTo("A: x\r\n\tX-Spam: Yes\r\nB: y\r\nC: 1\r\nC: 2\r\n");
        byte[] stored = "b: old\r\nAuthentication-Results: x\r\nReceived: y\r\nX-Spam: Yes\r\n\r\n".getBytes(UTF_8);
        assertThat(ScannerFields.replace(stored, answer))
                .asString(UTF_8)
                .isEqualTo(answer.getAddedFields().toStringUtf8() + "Received: y\r\n\r\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<html>",
                "[]",
                "{}",
                "{'error': 'busy'}",
                "{'action': 'soft reject'}",
                "{'action': 'no action'} x",
                "{'action': 'no action', 'milter': {'add_headers': 'x'}}",
                "{'action': 'no action', 'milter': {'add_headers': {'A: b': 'x'}}}",
                "{'action': 'no action', 'milter': {'add_headers': {'A': {}}}}"
            })
    void replyWithoutAVerdictIsRefused(String json) {
        assertThatThrownBy(() -> parse(json)).isInstanceOf(IOException.class);
    }

    private static ScanAnswer parse(String json) throws IOException {
        return RspamdReplies.parse(json.replace('\'', '"').getBytes(UTF_8));
    }
}
