package org.mailrewind.login;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ChargeLoginBucket;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.security.LoginVerifier;
import org.mailrewind.security.PasswordHashes;

/**
 * The credentials that a session logged in with. The session ends when they are no longer its mailbox's, so a password
 * change locks out an intruder, and a reused address never shows its new owner's mail to an old session. The shard
 * enforces that on every request, by the login epoch.
 */
public final class Login {
    public static final String REVOCATION_MESSAGE =
            "The password has changed, or the mailbox has been deleted or recovered; log in again";

    /** The epoch of a mailbox whose logins have never been revoked. */
    private static final long INITIAL_EPOCH = 1;

    /** A leader forgets a proof after an hour, and a new leader has none. */
    private static final Duration PROOF_RENEWAL_INTERVAL = Duration.ofMinutes(10);

    private final MailboxClient client;
    private final String address;
    private final String passwordHash;
    private final long epoch;

    private volatile boolean revoked;

    /** The leader's proof until {@link #shareProof}, and then this session's. */
    private volatile ByteString proof;

    private volatile long proofSharedNanos = System.nanoTime();

    private Login(MailboxClient client, String address, Account account) {
        this.client = client;
        this.address = address;
        this.passwordHash = account.getPasswordHash();
        this.epoch = getLoginEpoch(account);
        this.proof = account.getLoginProof();
    }

    /** Reads the present credentials of the first spelling of {@code address} that has any. */
    public static CompletableFuture<Login> readCurrent(MailboxClient client, Address address) {
        CompletableFuture<Login> result =
                CompletableFuture.completedFuture(new Login(client, address.value(), Account.getDefaultInstance()));
        for (Address spelling : address.listSpellings()) {
            result = result.thenCompose(found -> found.passwordHash.isEmpty()
                    ? readAccount(client, spelling.value())
                            .thenApply(account -> account.getPasswordHash().isEmpty()
                                    ? found
                                    : new Login(client, spelling.value(), account))
                    : CompletableFuture.completedFuture(found));
        }
        return result;
    }

    /** Implements {@link LoginVerifier.ClusterBuckets}. The bucket's name selects its shard. */
    public static CompletableFuture<Duration> chargeBucket(MailboxClient client, String name, Duration cost) {
        return client.call(MailboxRequest.newBuilder()
                        .setAddress(name + "@login-buckets.invalid")
                        .setChargeLoginBucket(ChargeLoginBucket.newBuilder().setCostMs((int) cost.toMillis()))
                        .build())
                .thenApply(response -> Duration.ofMillis(response.getRefillMs()));
    }

    /** Returns null for an unknown address, a deleted mailbox, an alias and a mailbox without a password. */
    public @Nullable String findPasswordHash() {
        return passwordHash.isEmpty() ? null : passwordHash;
    }

    /** Lets {@code verifier} skip the hash if any front-end has recently verified {@code password}. */
    void adoptProof(LoginVerifier verifier, byte[] password) {
        if (!proof.isEmpty() && !passwordHash.isEmpty()) {
            verifier.adoptProof(passwordHash, password, proof.toByteArray());
        }
    }

    /** Tells the other front-ends, through the shard's leader, that the password is right. It does not wait. */
    void shareProof(LoginVerifier verifier, byte[] verifiedPassword) {
        ByteString ownProof = ByteString.copyFrom(verifier.computeProof(passwordHash, verifiedPassword));
        if (!ownProof.equals(proof)) {
            proof = ownProof;
            sendProof(System.nanoTime());
        }
    }

    /** Keeps the proof known for as long as the session sends requests. {@code nowNanos} is {@link System#nanoTime}. */
    public void renewProofIfDue(long nowNanos) {
        if (nowNanos - proofSharedNanos > PROOF_RENEWAL_INTERVAL.toNanos()) {
            sendProof(nowNanos);
        }
    }

    /** The shard refuses the proof of a revoked login. A failure costs a later login one hash. */
    private void sendProof(long nowNanos) {
        proofSharedNanos = nowNanos;
        var _ = client.call(MailboxRequest.newBuilder()
                .setAddress(address)
                .setLoginEpoch(epoch)
                .setGetAccount(GetAccount.newBuilder().setLoginProof(proof))
                .build());
    }

    /** Replaces a weak hash in the background. If that does not happen, a later login tries again. */
    public void upgradeWeakHash(LoginVerifier verifier, byte[] verifiedPassword) {
        if (PasswordHashes.isWeak(passwordHash)) {
            verifier.rehashIfIdle(
                    verifiedPassword,
                    hash -> client.call(MailboxRequest.newBuilder()
                            .setAddress(address)
                            .setLoginEpoch(epoch)
                            .setRehashPassword(hash)
                            .build()));
        }
    }

    public String getAddress() {
        return address;
    }

    public long getEpoch() {
        return epoch;
    }

    /** Whether {@link #compareWithAccount} has found other credentials. The session must then end. */
    public boolean isRevoked() {
        return revoked;
    }

    /** Reads the present credentials, and updates {@link #isRevoked}. */
    public CompletableFuture<Void> compareWithAccount() {
        return readAccount(client, address).thenAccept(account -> {
            if (account.getPasswordHash().isEmpty() || getLoginEpoch(account) != epoch) {
                revoked = true;
            }
        });
    }

    /** A shard reports no epoch until it has logged an entry above the first feature level. */
    private static long getLoginEpoch(Account account) {
        return Math.max(account.getLoginEpoch(), INITIAL_EPOCH);
    }

    /** Completes with an empty account for an unknown address, a deleted mailbox and an alias. */
    private static CompletableFuture<Account> readAccount(MailboxClient client, String address) {
        MailboxRequest request = MailboxRequest.newBuilder()
                .setAddress(address)
                .setGetAccount(GetAccount.getDefaultInstance())
                .build();
        return client.call(request)
                .thenApply(MailboxResponse::getAccount)
                .thenApply(account -> account.getAddress().equals(address) && !account.getDeleted()
                        ? account
                        : Account.getDefaultInstance())
                .exceptionallyCompose(failure -> isNoSuchMailbox(failure)
                        ? CompletableFuture.completedFuture(Account.getDefaultInstance())
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isNoSuchMailbox(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof RefusedException refusal
                && refusal.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX;
    }
}
