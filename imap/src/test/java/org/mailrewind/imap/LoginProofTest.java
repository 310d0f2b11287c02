package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.login.Authenticator;
import org.mailrewind.login.Credentials;
import org.mailrewind.login.Login;
import org.mailrewind.security.LoginVerifier;

/** A password that one front-end has verified needs no hash on another. */
class LoginProofTest {
    private static final String SECRET = "cluster secret";

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();
    private final MailboxClient client = request -> CompletableFuture.completedFuture(SERVER.call(request));

    @AutoClose
    private final LoginVerifier first = new LoginVerifier(1, new SimpleMeterRegistry(), SECRET);

    @AutoClose
    private final LoginVerifier second = new LoginVerifier(1, new SimpleMeterRegistry(), SECRET);

    @Test
    void frontEndThatCannotHashAcceptsAVerifiedPassword() {
        logIn(first, TestServer.PASSWORD);
        second.close();

        assertThat(logIn(second, TestServer.PASSWORD)).isInstanceOf(Authenticator.Accepted.class);
    }

    @Test
    void wrongPasswordIsRefusedAndLeavesNoProof() {
        assertThat(logIn(first, "wrong")).isEqualTo(Authenticator.Refusal.WRONG_CREDENTIALS);
        assertThat(exchangeProof(ByteString.EMPTY)).isEmpty();
        logIn(first, TestServer.PASSWORD);
        ByteString proof = exchangeProof(ByteString.EMPTY);

        assertThat(logIn(second, "wrong")).isEqualTo(Authenticator.Refusal.WRONG_CREDENTIALS);
        assertThat(exchangeProof(ByteString.EMPTY)).isEqualTo(proof).isNotEmpty();
    }

    @Test
    void passwordChangeVoidsTheProof() {
        logIn(first, TestServer.PASSWORD);
        SERVER.setPassword(address, "changed");

        assertThat(logIn(second, TestServer.PASSWORD)).isEqualTo(Authenticator.Refusal.WRONG_CREDENTIALS);
        assertThat(logIn(second, "changed")).isInstanceOf(Authenticator.Accepted.class);
    }

    @Test
    void proofUnderAnotherSecretIsIgnored() {
        try (LoginVerifier foreign = new LoginVerifier(1, new SimpleMeterRegistry(), "other secret")) {
            exchangeProof(ByteString.copyFrom(
                    foreign.computeProof(SERVER.readPasswordHash(address), "wrong".getBytes(UTF_8))));
        }

        assertThat(logIn(first, "wrong")).isEqualTo(Authenticator.Refusal.WRONG_CREDENTIALS);
    }

    @Test
    void sessionRenewsAProofThatTheLeaderHasLost() {
        Login login = ((Authenticator.Accepted) logIn(first, TestServer.PASSWORD)).login();
        ByteString proof = exchangeProof(ByteString.EMPTY);
        ByteString replacement = exchangeProof(ByteString.copyFromUtf8("lost"));

        login.renewProofIfDue(System.nanoTime());
        assertThat(exchangeProof(ByteString.EMPTY)).isEqualTo(replacement);
        login.renewProofIfDue(System.nanoTime() + Duration.ofMinutes(11).toNanos());
        assertThat(exchangeProof(ByteString.EMPTY)).isEqualTo(proof);
    }

    private Authenticator.Result logIn(LoginVerifier verifier, String password) {
        return new Authenticator(client, verifier)
                .authenticate(
                        new Credentials("", address, ByteString.copyFromUtf8(password)),
                        InetAddress.getLoopbackAddress(),
                        CompletableFuture::join);
    }

    private ByteString exchangeProof(ByteString proof) {
        return SERVER.call(MailboxRequest.newBuilder()
                        .setAddress(address)
                        .setGetAccount(GetAccount.newBuilder().setLoginProof(proof))
                        .build())
                .getAccount()
                .getLoginProof();
    }
}
