package org.mailrewind.imap.session;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.imap.syntax.ImapException;

/**
 * The password hash that a session logged in with. The session ends when its mailbox no longer has that hash, so a
 * password change locks out an intruder, and a reused address never shows its new owner's mail to an old session.
 */
public final class Login {
    /** Bounds the delay that an unreachable shard adds to a command. A later answer applies to the next command. */
    private static final Duration CHECK_TIMEOUT = Duration.ofMillis(200);

    private final Session.Services services;
    private final String address;
    private final String passwordHash;
    private long checkNanos = System.nanoTime();
    private volatile boolean revoked;

    Login(Session.Services services, String address, String passwordHash) {
        this.services = services;
        this.address = address;
        this.passwordHash = passwordHash;
    }

    /** Completes with an empty string for an unknown address, a deleted mailbox and an alias. */
    public static CompletableFuture<String> readPasswordHash(MailboxClient client, String address) {
        MailboxRequest request = MailboxRequest.newBuilder()
                .setAddress(address)
                .setGetAccount(GetAccount.getDefaultInstance())
                .build();
        return client.call(request)
                .thenApply(response -> {
                    Account account = response.getAccount();
                    return account.getAddress().equals(address) && !account.getDeleted()
                            ? account.getPasswordHash()
                            : "";
                })
                .exceptionallyCompose(failure -> isNoSuchMailbox(failure)
                        ? CompletableFuture.completedFuture("")
                        : CompletableFuture.failedFuture(failure));
    }

    /** Throws a BYE if the hash has changed. Asks the shard at most once per {@code passwordCheckInterval}. */
    void checkNotRevoked() {
        if (System.nanoTime() - checkNanos >= services.passwordCheckInterval().toNanos()) {
            checkNanos = System.nanoTime();
            readPasswordHash(services.client(), address)
                    .thenAccept(currentHash -> {
                        if (!currentHash.equals(passwordHash)) {
                            revoked = true;
                        }
                    })
                    .exceptionally(_ -> null)
                    .completeOnTimeout(null, CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
        if (revoked) {
            throw ImapException.bye("The password has changed or the mailbox has been deleted; log in again");
        }
    }

    private static boolean isNoSuchMailbox(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof RefusedException refusal
                && refusal.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX;
    }
}
