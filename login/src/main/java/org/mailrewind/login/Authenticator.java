package org.mailrewind.login;

import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.model.Address;
import org.mailrewind.security.LoginVerifier;

/** Checks a client's credentials. All protocols share the limits on guesses through {@code verifier}. */
public record Authenticator(MailboxClient client, LoginVerifier verifier) {
    /** The outcome of a login. */
    public sealed interface Result {}

    /** The credentials are valid. */
    public record Accepted(Login login) implements Result {}

    /** Why a login has failed. */
    public enum Refusal implements Result {
        WRONG_CREDENTIALS("Wrong address or password"),
        OTHER_IDENTITY("A login cannot act as another"),
        THROTTLED("Too many login attempts; try again later");

        private final String message;

        Refusal(String message) {
            this.message = message;
        }

        public String getMessage() {
            return message;
        }
    }

    /** Blocks a session's thread until a future completes. */
    public interface Waiter {
        <T> T awaitResult(CompletableFuture<T> future);
    }

    /** Blocks in {@code waiter}, whose exceptions propagate. */
    public Result authenticate(Credentials credentials, InetAddress clientAddress, Waiter waiter) {
        if (!credentials.authorizationId().isEmpty()
                && !credentials.authorizationId().equalsIgnoreCase(credentials.login())) {
            return Refusal.OTHER_IDENTITY;
        }
        Address address;
        try {
            address = new Address(credentials.login());
        } catch (IllegalArgumentException e) {
            return Refusal.WRONG_CREDENTIALS;
        }
        byte[] password = credentials.password().toByteArray();
        Login login = waiter.awaitResult(Login.readCurrent(client, address));
        login.adoptProof(verifier, password);
        LoginVerifier.Result result = waiter.awaitResult(verifier.verifyLogin(
                address.getComparisonKey(),
                password,
                login.findPasswordHash(),
                clientAddress,
                (name, cost) -> Login.chargeBucket(client, name, cost)));
        return switch (result) {
            case ACCEPTED -> {
                login.shareProof(verifier, password);
                login.upgradeWeakHash(verifier, password);
                yield new Accepted(login);
            }
            case REJECTED -> Refusal.WRONG_CREDENTIALS;
            case THROTTLED -> Refusal.THROTTLED;
        };
    }
}
