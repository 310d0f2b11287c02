package org.mailrewind.shard.maintenance;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.WrapPasswordHash;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wraps the weak password hashes that were stored below feature level 3, in each shard that this node leads. */
public final class PasswordHashWrapper {
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
    public static final Duration REPEAT_INTERVAL = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(PasswordHashWrapper.class);
    private static final int PAGE_ACCOUNT_COUNT = 500;

    private record Credentials(MailboxId id, String passwordHash, long loginEpoch) {}

    private final Collection<? extends MaintainedReplica> replicas;
    private final UnaryOperator<String> wrapIfWeak;
    private final Map<Integer, Long> completedTermsByShard = new HashMap<>();

    public PasswordHashWrapper(Collection<? extends MaintainedReplica> replicas, UnaryOperator<String> wrapIfWeak) {
        this.replicas = replicas;
        this.wrapIfWeak = wrapIfWeak;
    }

    /** Makes every shard due again, because a node that has yet to learn of feature level 3 can store further weak hashes. */
    public void resetCompletedShards() {
        completedTermsByShard.clear();
    }

    /** Blocks for one Argon2id hash and one write per weak hash. The next call repeats a shard that has failed. */
    public void wrapDueShards() {
        for (MaintainedReplica replica : replicas) {
            long term = replica.getGapService().getTerm();
            if (!replica.isLeading()
                    || !replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                    || completedTermsByShard.getOrDefault(replica.getShard(), 0L) == term) {
                continue;
            }
            try {
                wrapAccounts(replica);
                completedTermsByShard.put(replica.getShard(), term);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return;
            } catch (ExecutionException | RuntimeException e) {
                replica.reportIfCorrupt(e);
                LOG.debug("Wrapping the password hashes of shard {} failed", replica.getShard(), e);
            }
        }
    }

    private void wrapAccounts(MaintainedReplica replica) throws InterruptedException, ExecutionException {
        int wrappedCount = 0;
        List<Credentials> page = replica.scan(view -> readPage(view, null));
        while (!page.isEmpty()) {
            for (Credentials credentials : page) {
                String hash = wrapHash(credentials.passwordHash());
                if (!hash.equals(credentials.passwordHash())) {
                    WrapPasswordHash.Builder command = WrapPasswordHash.newBuilder()
                            .setMailboxId(credentials.id().value())
                            .setLoginEpoch(credentials.loginEpoch())
                            .setPasswordHash(hash);
                    replica.getProposer()
                            .submit(Command.newBuilder().setWrapPasswordHash(command))
                            .get();
                    wrappedCount++;
                }
            }
            MailboxId lastId = page.getLast().id();
            page = replica.scan(view -> readPage(view, lastId));
        }
        if (wrappedCount > 0) {
            LOG.info("Shard {} has finished wrapping {} weak password hashes", replica.getShard(), wrappedCount);
        }
    }

    /** Returns an unsupported hash unchanged. It verifies no password. */
    private String wrapHash(String hash) {
        try {
            return hash.isEmpty() ? hash : wrapIfWeak.apply(hash);
        } catch (IllegalArgumentException _) {
            return hash;
        }
    }

    private static List<Credentials> readPage(ShardReader shard, @Nullable MailboxId afterId) {
        return shard.listAccounts(afterId, PAGE_ACCOUNT_COUNT).stream()
                .map(account -> {
                    StoredMailbox mailbox = shard.findMailbox(account.id());
                    return new Credentials(
                            account.id(), account.passwordHash(), mailbox == null ? 0 : mailbox.getLoginEpoch());
                })
                .toList();
    }
}
