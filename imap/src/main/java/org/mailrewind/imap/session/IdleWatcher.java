package org.mailrewind.imap.session;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Watch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports changes during IDLE (RFC 2177). An idling session holds no thread: it has one Watch request outstanding,
 * whose completion wakes the session to poll. The Watch outlives a DONE, and serves the next IDLE on the same folder.
 */
public final class IdleWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(IdleWatcher.class);
    /** Also the interval of the keep-alive response, which stops NAT devices from dropping the connection. */
    private static final Duration WATCH_TIMEOUT = Duration.ofMinutes(2);
    /** Bounds the random delay after a failure, which spreads the sessions' next polls. */
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

    private final Session session;
    private @Nullable String tag;
    private @Nullable CompletableFuture<?> watch;
    private long watchedFolderId;
    private long watchStartNanos;

    IdleWatcher(Session session) {
        this.session = session;
    }

    public boolean isIdling() {
        return tag != null;
    }

    public void start(String commandTag) {
        reportChanges();
        // A failure has completed the command, so the session must not wait for its DONE.
        tag = commandTag;
    }

    /** Ends IDLE, and returns the tag of its command. */
    public String stop() {
        String commandTag = Objects.requireNonNull(tag, "the session is not idling");
        tag = null;
        return commandTag;
    }

    /** Polls if the session is idling and its Watch has completed. Throws if the login has been revoked. */
    public void handleWakeUp() {
        if (!isIdling() || (watch != null && !watch.isDone())) {
            return;
        }
        if (watch != null && System.nanoTime() - watchStartNanos >= WATCH_TIMEOUT.toNanos()) {
            session.getWriter().writeLine("* OK Still idling");
        }
        reportChanges();
    }

    /** An outstanding Watch would keep a closed session in memory until its timeout. */
    public void cancelWatch() {
        if (watch != null) {
            watch.cancel(false);
            watch = null;
        }
    }

    private void reportChanges() {
        SelectedFolder folder = session.findSelectedFolder();
        try {
            session.getMailbox().poll();
            if (folder != null) {
                folder.checkNotReplaced();
            }
        } catch (RefusedException | UnavailableException e) {
            if (e instanceof RefusedException refusal
                    && refusal.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX) {
                throw e;
            }
            LOG.debug("Cannot poll during IDLE: {}", e.getMessage());
            // A Watch waits for a leader at no cost, and completes at once if the poll has missed a change.
            if (e instanceof UnavailableException
                    && (folder == null || folder.getPending().isEmpty())) {
                startWatch(folder, drawRetryDelay());
            } else {
                retryLater();
            }
            return;
        }
        if (folder != null) {
            folder.reportChanges(true);
            if (folder.needsHighestModseq()) {
                folder.writeHighestModseq();
            }
        }
        if (folder == null || folder.getPending().isEmpty()) {
            startWatch(folder, Duration.ZERO);
        } else {
            retryLater();
        }
    }

    /** Without a folder, or with a deleted one, the Watch waits only for the revocation of the login. */
    private void startWatch(@Nullable SelectedFolder folder, Duration wakeUpDelay) {
        long folderId = folder == null || folder.getPending().isFolderDeleted()
                ? 0
                : folder.getView().getFolderId();
        if (watch != null && !watch.isDone() && watchedFolderId == folderId) {
            return;
        }
        cancelWatch();
        watchedFolderId = folderId;
        watchStartNanos = System.nanoTime();
        watch = session.getMailbox()
                .watch(Watch.newBuilder()
                        .setFolderId(folderId)
                        .setModseq(folder == null ? 0 : folder.getReceivedModseq())
                        .setTimeoutMs((int) WATCH_TIMEOUT.toMillis())
                        .build());
        Transport transport = session.getTransport();
        watch.whenComplete((_, failure) -> {
            if (!(failure instanceof CancellationException)) {
                transport.scheduleWakeUp(failure == null ? wakeUpDelay : drawRetryDelay());
            }
        });
    }

    private void retryLater() {
        cancelWatch();
        session.getTransport().scheduleWakeUp(drawRetryDelay());
    }

    private static Duration drawRetryDelay() {
        return Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_RETRY_DELAY.toMillis()));
    }
}
