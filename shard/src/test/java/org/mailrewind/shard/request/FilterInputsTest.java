package org.mailrewind.shard.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;

final class FilterInputsTest {
    private static final String EMAIL = """
            Received: from mx; Monday
            Received: from origin
            DKIM-Signature: first
            Message-ID: <1@example.org>
            Content-Type: text/plain
            Subject: invoice
            Date: noon

            body
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true                       | first       | second     | true
            exists "dkim-signature"    | first       | second     | false
            exists "${name}"           | first       | second     | false
            size :over 1K              | first       | second     | true
            size :over 161             | first       | 1234567890 | false
            true                       | from origin | from proxy | true
            exists "Received"          | from origin | from proxy | false
            exists "Received"          | Monday      | Friday     | true
            true                       | <1@         | <2@        | false
            true                       | plain       | html       | false
            true                       | invoice     | receipt    | false
            true                       | noon        | midnight   | false
            true                       | body        | text       | false
            """)
    void digestCoversWhatTheFilterReads(String test, String oldText, String newText, boolean isEqual)
            throws SieveSyntaxException {
        SieveScript script = SieveScript.compile("require \"variables\"; if " + test + " { discard; }");

        assertThat(computeDigest(script, EMAIL).equals(computeDigest(script, EMAIL.replace(oldText, newText))))
                .isEqualTo(isEqual);
    }

    private static ByteString computeDigest(SieveScript script, String text) {
        DeliverEmail.Builder deliver = DeliverEmail.newBuilder();
        deliver.getContentBuilder().setData(ByteString.copyFromUtf8(text));
        return new FilterInputs(script, null)
                .computeDigest(deliver.build(), new IncomingEmail(deliver.getContent(), () -> {
                    throw new IllegalStateException("inline content needs no table");
                }));
    }
}
