package org.mailrewind.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest.OperationCase;

class SocketmapServerTest {
    private final FakeMailboxClient client = new FakeMailboxClient();
    private final SocketmapServer server = new SocketmapServer(client, "mail.example.com");

    @Test
    void caseFoldedKeyFindsAnAddressWithSharpS() {
        for (String localPart : List.of("massstab", "masßtab", "weiss", "weiß")) {
            client.intercept(OperationCase.CHECK_RECIPIENT, localPart)
                    .completeExceptionally(new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX, "none"));
        }

        assertThat(server.answerRequest("recipients massstab@example.com")).isEqualTo("OK exists");
        assertThat(server.answerRequest("recipients weiss@example.com")).isEqualTo("NOTFOUND ");
    }

    @Test
    void caseFoldedKeyIsAlsoTriedWithTheDomainsFinalSigma() {
        server.answerRequest("recipients info@νίκοσ.example");

        assertThat(client.listRequests(OperationCase.CHECK_RECIPIENT))
                .anyMatch(request -> request.getAddress().equals("info@νίκος.example"));
    }

    @ParameterizedTest
    @CsvSource({"արեւիկ, արևիկ", "\u03bclab, \u00b5lab", "αιδω, ᾳδω"})
    void caseFoldedKeyIsAlsoTriedWithOtherFoldedLetters(String key, String localPart) {
        server.answerRequest("recipients " + key + "@example.net");

        assertThat(client.listRequests(OperationCase.CHECK_RECIPIENT))
                .anyMatch(request -> request.getAddress().equals(localPart + "@example.net"));
    }

    @Test
    void keyWithManyPairsOfSCausesFewLookups() {
        assertThat(server.answerRequest("recipients " + "s".repeat(200) + "@example.net"))
                .isEqualTo("NOTFOUND ");
        assertThat(client.listRequests(OperationCase.CHECK_RECIPIENT)).hasSizeLessThanOrEqualTo(16);
    }

    @Test
    void addressThatRcptRefusesIsNotFound() {
        assertThat(server.answerRequest("recipients ann+" + "x".repeat(100) + "@example.com"))
                .isEqualTo("OK exists");
        assertThat(server.answerRequest("recipients ann+" + "x".repeat(1000) + "@example.com"))
                .isEqualTo("NOTFOUND ");
        assertThat(server.answerRequest("recipients ann+\u0001@example.com")).isEqualTo("NOTFOUND ");
    }
}
