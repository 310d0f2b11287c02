package org.mailrewind.login;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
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
import org.mailrewind.model.FeatureLevel;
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
    private final long epochAtLogin;
    /** Zero until the shard has reached the feature level RELEASE_0_2. */
    private volatile long epoch;

    private volatile boolean revoked;

    /** The leader's proof until {@link #shareProof}, and then this session's. */
    private volatile ByteString proof;

    private volatile long proofSharedNanos = System.nanoTime();

    /** Verifies the session's password against a hash. Null unless {@link #epoch} is zero and {@link #passwordHash} is weak. */
    private volatile @Nullable Function<String, CompletableFuture<Boolean>> rehashVerifier;

    private Login(MailboxClient client, String address, Account account) {
        this.client = client;
        this.address = address;
        this.passwordHash = account.getPasswordHash();
        this.epochAtLogin = account.getLoginEpoch();
        this.epoch = epochAtLogin;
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
        if (!client.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            return CompletableFuture.completedFuture(Duration.ZERO);
        }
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
        if (client.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)) {
            var _ = client.call(MailboxRequest.newBuilder()
                    .setAddress(address)
                    .setLoginEpoch(epoch)
                    .setGetAccount(GetAccount.newBuilder().setLoginProof(proof))
                    .build());
        }
    }

    /** Replaces a weak hash in the background. If that does not happen, a later login tries again. */
    public void upgradeWeakHash(LoginVerifier verifier, byte[] verifiedPassword) {
        if (!PasswordHashes.isWeak(passwordHash)) {
            return;
        }
        if (epoch == 0) {
            rehashVerifier = hash -> verifier.verifyRehash(verifiedPassword, hash);
        } else if (client.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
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

    public long getEpochAtLogin() {
        return epochAtLogin;
    }

    public long getEpoch() {
        return epoch;
    }

    /** Whether {@link #compareWithAccount} has found other credentials. The session must then end. */
    public boolean isRevoked() {
        return revoked;
    }

    /** Reads the present credentials. While {@link #getEpoch} is zero the shard checks none, so call it before each command. */
    public CompletableFuture<Void> compareWithAccount() {
        return readAccount(client, address).thenCompose(this::compareAccount);
    }

    private CompletableFuture<Void> compareAccount(Account account) {
        return hasSameCredentials(account).thenAccept(isSame -> {
            if (!isSame) {
                revoked = true;
            } else if (epoch == 0 && !revoked && account.getLoginEpoch() != 0) {
                epoch = account.getLoginEpoch();
                rehashVerifier = null;
            }
        });
    }

    /** A rehash changes the hash within an epoch. Without an epoch, only the password tells it from a password change. */
    private CompletableFuture<Boolean> hasSameCredentials(Account account) {
        Function<String, CompletableFuture<Boolean>> verifier = rehashVerifier;
        if (epoch != 0) {
            return CompletableFuture.completedFuture(account.getLoginEpoch() == epoch);
        }
        String hash = account.getPasswordHash();
        return verifier != null
                        && account.getLoginEpoch() == INITIAL_EPOCH
                        && (!PasswordHashes.isWeak(hash) || PasswordHashes.isWrapped(hash))
                ? verifier.apply(hash)
                : CompletableFuture.completedFuture(hash.equals(passwordHash));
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
