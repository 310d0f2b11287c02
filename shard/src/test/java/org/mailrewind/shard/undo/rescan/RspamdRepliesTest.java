package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RspamdRepliesTest {
    @Test
    void refusalOfTheModuleIsTheError() {
        byte[] json = "{\"messages\": {\"mailrewind_refusal\": \"it would train\"}}".getBytes(UTF_8);

        assertThatThrownBy(() -> RspamdReplies.parse(json)).hasMessage("it would train");
    }

    @Test
    void everyFormOfFieldIsReadAndNoneStartsAnother() throws IOException {
        RspamdReply reply = parse("""
                {'action': 'no action', 'milter': {
                  'add_headers': {'A': 'x\\n\\nX-Spam: Yes', 'B': {'value': 'y', 'order': 0}, 'C': [{'value': '1'}, '2']},
                  'remove_headers': {'Authentication-Results': 0, 'Received': 1, 'X-Spam': 0}}}""");

        assertThat(reply.addedFields()).isEqualTo("A: x\r\n\tX-Spam: Yes\r\nB: y\r\nC: 1\r\nC: 2\r\n");
        assertThat(reply.replacedNames()).containsExactly("A", "B", "C", "Authentication-Results", "X-Spam");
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

    @Test
    void scannerWithoutTheModuleIsRefused() {
        assertThatThrownBy(() -> RspamdReplies.parse("{\"action\": \"no action\"}".getBytes(UTF_8)))
                .hasMessageContaining("mailrewind.lua");
    }

    private static RspamdReply parse(String json) throws IOException {
        return RspamdReplies.parse(markReply(json));
    }

    /** Adds the module's mark to {@code json}, in which a single quote stands for a double one. */
    static byte[] markReply(String json) {
        return json.replaceFirst("\\{'", "{'messages': {'mailrewind_spam_field': 'X-Spam'}, '")
                .replace('\'', '"')
                .getBytes(UTF_8);
    }
}
