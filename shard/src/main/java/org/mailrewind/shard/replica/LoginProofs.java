package org.mailrewind.shard.replica;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import java.time.Duration;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.MailboxId;

/**
 * The proofs of recent logins, which spare another front-end the password hash (journal/design/login-proofs.md). They
 * exist only in a leader's heap, and mean nothing to it. Thread-safe.
 */
public final class LoginProofs {
    /** Longer than a session can go without renewing its proof. */
    private static final Duration EXPIRY_INTERVAL = Duration.ofHours(1);

    /** An entry takes about 150 bytes. */
    private static final int HEAP_BYTES_PER_ENTRY = 4096;

    private static final int MAX_PROOF_BYTES = 32;

    private final Cache<MailboxId, ByteString> proofs = Caffeine.newBuilder()
            .maximumSize(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY)
            .expireAfterWrite(EXPIRY_INTERVAL)
            .scheduler(Scheduler.systemScheduler())
            .build();

    /** Keeps the proof of {@code request}, if it has one, and returns {@code response} with the mailbox's latest. */
    public MailboxResponse exchangeProof(MailboxId id, GetAccount request, MailboxResponse response) {
        ByteString offered = request.getLoginProof();
        if (!offered.isEmpty() && offered.size() <= MAX_PROOF_BYTES) {
            // A parsed field can share the buffer of its request.
            proofs.put(id, ByteString.copyFrom(offered.toByteArray()));
        }
        ByteString proof = proofs.getIfPresent(id);
        return proof == null
                ? response
                : response.toBuilder()
                        .setAccount(response.getAccount().toBuilder().setLoginProof(proof))
                        .build();
    }
}
