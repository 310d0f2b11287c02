package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScanInputTest {
    private static final String OWN_TRACE = """
            Return-Path: <s@example.org>\r
            Delivered-To: ann@example.com\r
            Received: from mx ([127.0.0.1])\r
            \tby store (Mailrewind) with LMTP\r
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            from helo.test (host.test [192.0.2.1]) by mx (Postfix)           | 192.0.2.1   | helo.test  | host.test
            from [10.0.0.1] (unknown [192.0.2.1]) by mx (Postfix)            | 192.0.2.1   | [10.0.0.1] | ''
            from [10.0.0.1] (unknown [192.0.2.1]) by mx for <"a (Exim"@b>    | 192.0.2.1   | [10.0.0.1] | ''
            from helo.test (unknown [IPv6:2001:db8::1]) by mx (Postfix)      | 2001:db8::1 | helo.test  | ''
            from helo.test (root@host.test [192.0.2.1] (may be forged)) by mx | 192.0.2.1  | helo.test  | host.test
            from helo.test ([192.0.2.1]) by mx                               | 192.0.2.1   | helo.test  | ''
            from host.test ([192.0.2.1]:4 helo=helo.test) by mx (Exim 4.96)  | 192.0.2.1   | helo.test  | host.test
            from host.test ([192.0.2.1]) by mx with esmtp (Exim 4.96)        | 192.0.2.1   | host.test  | host.test
            from [192.0.2.1] (port=4 helo=[10.0.0.1]) by mx (Exim 4.96)      | 192.0.2.1   | [10.0.0.1] | ''
            """)
    void clientComesFromTheMtasField(String received, String address, String helo, String hostName) {
        assertThat(SmtpClient.parse(received)).isEqualTo(new SmtpClient(address, helo, hostName, "", false));
    }

    @Test
    void traceAndScannerFieldsAreRemoved() throws UnknownInputException {
        String original = "Received: from a (a [198.51.100.1]) by b\r\nX-Spammer: kept\r\n\r\nX-Spam: in the body\r\n";
        ScanInput input = parse("""
                x-spam: Yes\r
                Received: from helo (host [192.0.2.1])\r
                \t(Authenticated sender: bob) by mx (Postfix) with ESMTPSA\r
                X-Spamd-Result: default: False [9.00 / 6.00];\r
                \tBAD(9.00)[]\r
                X-Spam-Status: Yes, score=9.00\r
                X-Rspamd-Server: mx\r
                """ + original);

        assertThat(input.client()).isEqualTo(new SmtpClient("192.0.2.1", "helo", "host", "bob", true));
        assertThat(OriginalEmail.restore(input.content()).buildContent(_ -> false))
                .isEqualTo(ByteString.copyFromUtf8(original));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"by mx (Postfix) with ESMTPA", "by mx with esmtpsa (Exim 4.96)", "(authenticated bits=0) by mx"})
    void authenticatedClientWithoutALoginIsUnknown(String clauses) {
        assertThat(SmtpClient.parse("from helo (host [192.0.2.1]) " + clauses)).isNull();
    }

    @Test
    void neitherTheOwnFieldNorTheSendersNamesTheClient() {
        assertThat(parse("Subject: direct\r\n\r\n").client()).isNull();
        assertThat(parse("Received: by mx (Postfix, from userid 0)\r\nReceived: from a (a [192.0.2.1])\r\n\r\n")
                        .client())
                .isNull();
        assertThat(parse("Received: from a (a [192.0.2.999])\r\n\r\n").client()).isNull();
    }

    private static ScanInput parse(String received) {
        return ScanInput.parse("s@example.org", (OWN_TRACE + received).getBytes(UTF_8));
    }
}
