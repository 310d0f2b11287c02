package org.mailrewind.shard.request;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.raft.RaftException;
import org.mailrewind.shard.filter.StepAllowance;
import org.mailrewind.shard.machine.EmailCommands;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.machine.PackedBodies;
import org.mailrewind.shard.machine.Retry;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.FilterScheduler;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.Proposer;
import org.mailrewind.shard.replica.RequestDeadline;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.body.DamagedContentException;

/** Prepares deliveries, appends and chunks on the leader, off the apply thread: it parses the header, runs the filter and packs the body. */
final class EmailIntake {
    private static final Executor RETRY_DELAY = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);
    private static final int MAX_ATTEMPT_COUNT = 200;

    /** Reading an upload must wait for memory, and can take seconds. */
    private static final EmailSource DEFERRED_BODY = () -> {
        throw new StepAllowance.ExceededException();
    };

    private final ServingReplica replica;
    private final NodeResources resources;

    EmailIntake(ServingReplica replica, NodeResources resources) {
        this.replica = replica;
        this.resources = resources;
    }

    CompletableFuture<MailboxResponse> submit(MailboxId id, MailboxRequest request) {
        if (resources.availableWriteBytes.get() < 0) {
            throw new RaftException(RaftException.Reason.OVERLOADED, "the node has too many pending writes");
        }
        if ((request.getUploadChunk().getShared() || getContent(request).getShared())
                && !replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            throw new IllegalArgumentException("a shared upload needs feature level " + FeatureLevel.RELEASE_0_2);
        }
        return runAttempt(id, request, RequestDeadline.of(request), 1);
    }

    private CompletableFuture<MailboxResponse> runAttempt(
            MailboxId id, MailboxRequest request, RequestDeadline deadline, int attemptNumber) {
        FilterScheduler.DeliveryKey key = request.hasDeliver()
                ? FilterScheduler.DeliveryKey.create(id, request, replica.getFeatureLevel())
                : null;
        return (key == null ? prepareCommand(id, request, deadline, null) : prepareDelivery(key, request, deadline))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(makeDamageRetryable(failure)))
                .thenCompose(command -> {
                    // The caller would not learn that the email is stored, and would send it again.
                    deadline.checkNotExpired();
                    // A replay runs the filters as of the level at the delivery's position.
                    if (key != null && key.level() != replica.getFeatureLevel()) {
                        throw new OverloadedException("the feature level rose while the email was filtered");
                    }
                    if (key != null) {
                        restrictResult(key, command.getMailbox());
                    }
                    return replica.getProposer().submit(command, Proposer.Priority.WRITE, id);
                })
                .thenCompose(result -> {
                    if (key != null && result instanceof Retry) {
                        resources.filterScheduler.removeResult(key);
                    }
                    if (result instanceof MailboxResponse response) {
                        return CompletableFuture.completedFuture(response);
                    }
                    if (attemptNumber == MAX_ATTEMPT_COUNT) {
                        throw new RaftException(
                                RaftException.Reason.OVERLOADED,
                                result == Retry.DELIVERY_IN_PROGRESS
                                        ? "an identical email is being delivered to this mailbox"
                                        : "the filter's inputs changed during each of " + MAX_ATTEMPT_COUNT
                                                + " attempts");
                    }
                    return CompletableFuture.completedFuture(attemptNumber + 1)
                            .thenComposeAsync(
                                    nextNumber -> runAttempt(id, request, deadline, nextNumber),
                                    result == Retry.FILTER_SUPERSEDED ? Runnable::run : RETRY_DELAY);
                });
    }

    /**
     * An SMTP client repeats a transaction for all recipients, so the result in {@code command} stays if it can. But a repeat of an email
     * without a message is filtered again, and the same bytes of an anonymous email may be a new email. Those must have the same
     * trace fields, if a filter reads them, and must not be discarded, rejected or filed as of an earlier time.
     */
    private void restrictResult(FilterScheduler.DeliveryKey key, MailboxCommand command) {
        boolean isAnonymous = command.getRequest().getDeliver().getAnonymous();
        if (!isAnonymous && command.getVerdict().getTargetsCount() > 0) {
            return;
        }
        if (!resources.filterScheduler.hasResult(key)) {
            return;
        }
        UserFilterRun run = command.getUserFilter();
        boolean isForwarded = run.getActionsList().stream()
                .anyMatch(action -> action.getKind() == OutgoingKind.OUTGOING_KIND_FORWARD);
        if ((isAnonymous || !isForwarded) && (run.getTimeMs() != 0 || mayReadReceivedField(key, command))) {
            resources.filterScheduler.removeResult(key);
        } else {
            resources.filterScheduler.requireEqualInputs(key);
        }
    }

    private boolean mayReadReceivedField(FilterScheduler.DeliveryKey key, MailboxCommand command) {
        return replica.read(view -> {
            StoredMailbox mailbox = view.findMailbox(key.mailbox());
            return mailbox == null
                    || DeliveryFilter.mayReadReceivedField(
                            replica, command.getRequest().getAddress(), mailbox);
        });
    }

    /** A refusal would claim that no attempt of the request has applied, and the front-end's own bytes may be intact. */
    private Throwable makeDamageRetryable(Throwable failure) {
        DamagedContentException damage = Failures.findDamagedContent(failure).orElse(null);
        if (damage == null) {
            return failure;
        }
        resources.alerts.reportDamagedContent(replica.getShard(), damage);
        return new RaftException(RaftException.Reason.OVERLOADED, String.valueOf(damage.getMessage()));
    }

    private CompletableFuture<Command> prepareDelivery(
            FilterScheduler.DeliveryKey key, MailboxRequest request, RequestDeadline deadline) {
        MailboxId id = key.mailbox();
        Function<MailboxCommand, CompletableFuture<Command>> addResult =
                result -> prepareCommand(id, request, deadline, result);
        CompletableFuture<MailboxCommand> earlierRun = resources.filterScheduler.findRun(key);
        if (earlierRun != null) {
            return earlierRun.thenCompose(addResult);
        }
        return prepareCommand(id, request, deadline, null)
                .exceptionallyCompose(failure -> StepAllowance.ExceededException.isCauseOf(failure)
                        ? resources
                                .filterScheduler
                                .startRun(key, request, (steps, memory) -> runLongFilters(key, request, steps, memory))
                                .thenCompose(addResult)
                        : CompletableFuture.failedFuture(failure));
    }

    /** @param filterResult null unless the delivery's filters have run */
    private CompletableFuture<Command> prepareCommand(
            MailboxId id, MailboxRequest request, RequestDeadline deadline, @Nullable MailboxCommand filterResult) {
        int queuedBytes = getContent(request).getData().size()
                + request.getUploadChunk().getData().size();
        resources.availableWriteBytes.addAndGet(-queuedBytes);
        return resources
                .requestPool
                .submit(id, deadline, () -> createCommand(id, request, filterResult))
                .whenComplete((_, _) -> resources.availableWriteBytes.addAndGet(queuedBytes));
    }

    private Command createCommand(MailboxId id, MailboxRequest request, @Nullable MailboxCommand filterResult) {
        MailboxCommand.Builder command =
                MailboxCommand.newBuilder().setMailboxId(id.value()).setRequest(request);
        boolean findsImportedMessage =
                !request.getAppend().getImportOptions().getFingerprint().isEmpty()
                        && replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
        boolean needsStore = getContent(request).hasUploadId() || request.hasDeliver() || findsImportedMessage;
        if (request.hasUploadChunk()) {
            PackedBodies.packChunk(command, replica.getFeatureLevel());
        } else if (!needsStore) {
            describeEmail(command, null, null);
        } else {
            replica.read(view -> {
                StoredMailbox mailbox = findRecipient(view, id, request);
                // The state machine refuses a command without a summary, unless it repeats one that has applied.
                if (mailbox != null) {
                    describeEmail(command, mailbox, filterResult);
                    if (findsImportedMessage) {
                        command.setImportedMessageId(EmailCommands.findImportedMessageId(mailbox, request.getAppend()));
                    }
                }
                return command;
            });
        }

        return Command.newBuilder().setMailbox(command).build();
    }

    /** Returns null if the mailbox or a part of the request's upload is missing. */
    private static @Nullable StoredMailbox findRecipient(ShardReader shard, MailboxId id, MailboxRequest request) {
        StoredMailbox mailbox = shard.findMailbox(id);
        return mailbox != null && IncomingEmail.isComplete(getContent(request), mailbox.getEmails()) ? mailbox : null;
    }

    private void describeEmail(
            MailboxCommand.Builder command, @Nullable StoredMailbox mailbox, @Nullable MailboxCommand filterResult) {
        MailboxRequest request = command.getRequest();
        IncomingEmail email = new IncomingEmail(
                getContent(request), () -> Objects.requireNonNull(mailbox).getEmails());
        command.setEmail(email.summarize());
        if (request.hasDeliver()) {
            MailboxCommand result = filterResult != null
                    ? filterResult
                    : runShortFilters(request, Objects.requireNonNull(mailbox), email);
            command.mergeFrom(DeliveryFilter.setWindowEnd(result, replica.getTimeMs()));
            resources.verdicts.recordVerdict(DeliveryFilter.getSiteVerdict(result));
        }
        PackedBodies.packBody(command, email, replica.getFeatureLevel());
    }

    /** Throws {@link StepAllowance.ExceededException} unless the filters finish quickly. */
    private MailboxCommand runShortFilters(MailboxRequest request, StoredMailbox mailbox, IncomingEmail email) {
        FilterScheduler scheduler = resources.filterScheduler;
        int sizeBytes = Math.min(IncomingEmail.getSizeBytes(getContent(request)), EmailUploader.CHUNK_SIZE_BYTES);
        EmailSource body = getContent(request).hasUploadId() ? DEFERRED_BODY : email.openSource();
        StepAllowance userSteps = scheduler.createUserAllowance(mailbox.getId(), sizeBytes);
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(mailbox.getId())) {
            return new DeliveryFilter(replica, request, mailbox, email, body, memory)
                    .runFilters(scheduler.createSiteAllowance(sizeBytes), userSteps);
        } finally {
            scheduler.recordUserSteps(mailbox.getId(), userSteps);
        }
    }

    private MailboxCommand runLongFilters(
            FilterScheduler.DeliveryKey key,
            MailboxRequest request,
            StepAllowance steps,
            MemoryBudget.Reservation memory) {
        return replica.read(view -> {
            StoredMailbox mailbox = replica.isLeading() ? findRecipient(view, key.mailbox(), request) : null;
            if (mailbox == null) {
                throw new OverloadedException(
                        "the leader, the mailbox or the upload changed before the email was filtered");
            }
            IncomingEmail email = new IncomingEmail(getContent(request), mailbox::getEmails);
            DeliveryFilter filter = new DeliveryFilter(replica, request, mailbox, email, email.openSource(), memory);
            return resources.filterScheduler.reuseOrComputeResult(
                    key, filter::computeInputDigest, () -> filter.runFilters(steps, steps));
        });
    }

    private static EmailContent getContent(MailboxRequest request) {
        return request.hasDeliver()
                ? request.getDeliver().getContent()
                : request.getAppend().getContent();
    }
}
