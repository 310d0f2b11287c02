package org.mailrewind.shard.request;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.raft.RaftException;
import org.mailrewind.shard.filter.ActiveFilter;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.filter.UserProgram;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.machine.PackedBodies;
import org.mailrewind.shard.machine.Retry;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.Proposer;
import org.mailrewind.shard.replica.RequestDeadline;
import org.mailrewind.sieve.BodyTestResults;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.body.DamagedContentException;

/** Prepares deliveries, appends and chunks on the leader, off the apply thread: it parses the header, runs the filter and packs the body. */
final class EmailIntake {
    private static final Executor RETRY_DELAY = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);
    private static final int MAX_ATTEMPT_COUNT = 200;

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
        return prepareCommand(id, request, deadline)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(makeDamageRetryable(failure)))
                .thenCompose(command -> {
                    // The caller would not learn that the email is stored, and would send it again.
                    deadline.checkNotExpired();
                    return replica.getProposer().submit(command, Proposer.Priority.WRITE, id);
                })
                .thenCompose(result -> {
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

    /** A refusal would claim that no attempt of the request has applied, and the front-end's own bytes may be intact. */
    private Throwable makeDamageRetryable(Throwable failure) {
        DamagedContentException damage = Failures.findDamagedContent(failure).orElse(null);
        if (damage == null) {
            return failure;
        }
        resources.alerts.reportDamagedContent(replica.getShard(), damage);
        return new RaftException(RaftException.Reason.OVERLOADED, String.valueOf(damage.getMessage()));
    }

    /** An upload waits for its memory before it takes a thread, so that smaller emails pass it. */
    private CompletableFuture<Command> prepareCommand(MailboxId id, MailboxRequest request, RequestDeadline deadline) {
        ActiveFilter filter = replica.selectFilter(request.getAddress());
        EmailContent content = getContent(request);
        Supplier<Command> task = () -> {
            try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(id)) {
                return createCommand(id, request, filter, memory);
            }
        };
        if (!content.hasUploadId()) {
            int queuedBytes = content.getData().size()
                    + request.getUploadChunk().getData().size();
            resources.availableWriteBytes.addAndGet(-queuedBytes);
            return resources
                    .requestPool
                    .submit(id, deadline, task)
                    .whenComplete((_, _) -> resources.availableWriteBytes.addAndGet(queuedBytes));
        }
        // The first use of a filter compiles it, which must not happen on the caller's thread.
        return resources
                .requestPool
                .submit(id, deadline, () -> request.hasDeliver() && hasBodyTest(id, filter))
                .thenCompose(readsBody -> readsBody
                        ? FilterEvaluator.reserveMemory(id, content.getSizeBytes(), deadline.getRemainingTime())
                                .thenCompose(memory -> resources
                                        .largeEmailPool
                                        .submit(id, deadline, () -> createCommand(id, request, filter, memory))
                                        .whenComplete((_, _) -> memory.close()))
                        : CompletableFuture.completedFuture(task.get()));
    }

    private boolean hasBodyTest(MailboxId id, ActiveFilter filter) {
        try (FilterCache.Lease<SieveScript> script = filter.acquireScript();
                UserProgram program = replica.read(view -> UserProgram.loadCurrent(view.findMailbox(id)))) {
            return script.get().readsBody() || (program != null && program.readsBody());
        }
    }

    private Command createCommand(
            MailboxId id, MailboxRequest request, ActiveFilter filter, MemoryBudget.Reservation memory) {
        MailboxCommand.Builder command =
                MailboxCommand.newBuilder().setMailboxId(id.value()).setRequest(request);
        boolean needsStore = getContent(request).hasUploadId() || request.hasDeliver();
        if (request.hasUploadChunk()) {
            PackedBodies.packChunk(command, replica.getFeatureLevel());
        } else if (!needsStore) {
            describeEmail(command, filter, null, memory);
        } else {
            replica.read(view -> {
                StoredMailbox mailbox = view.findMailbox(id);
                // The state machine refuses a command without a summary, unless it repeats one that has applied.
                if (mailbox != null && IncomingEmail.isComplete(getContent(request), mailbox.getEmails())) {
                    describeEmail(command, filter, mailbox, memory);
                }
                return command;
            });
        }

        return Command.newBuilder().setMailbox(command).build();
    }

    private void describeEmail(
            MailboxCommand.Builder command,
            ActiveFilter filter,
            @Nullable StoredMailbox storedMailbox,
            MemoryBudget.Reservation memory) {
        Supplier<StoredMailbox> mailbox = () -> Objects.requireNonNull(storedMailbox);
        EmailContent content = getContent(command.getRequest());
        IncomingEmail email = new IncomingEmail(content, () -> mailbox.get().getEmails());
        command.setEmail(email.summarize());
        if (command.getRequest().hasDeliver()) {
            try (FilterCache.Lease<SieveScript> lease = filter.acquireScript()) {
                SieveScript script = lease.get();
                if (email.hasFieldBeyond(SieveScript.MAX_HEADER_BYTES, script::mayReadField)) {
                    throw new RefusedException(
                            FailureCode.FAILURE_CODE_LIMIT_EXCEEDED,
                            "the filter would not see the header fields beyond " + SieveScript.MAX_HEADER_BYTES
                                    + " bytes");
                }
                DeliverEmail deliver = command.getRequest().getDeliver();
                DuplicateTests duplicates = new DuplicateTests(
                        hash -> new TrackedIdTable(mailbox.get()).findTimeMs(hash), replica.getTimeMs());
                Map<String, Boolean> existenceByFolder = new LinkedHashMap<>();
                Predicate<String> folderExists = name -> existenceByFolder.computeIfAbsent(
                        FolderNames.normalize(name),
                        folder -> mailbox.get().getFolders().find(folder) != null);
                // A replay derives a recorded verdict's version from the feature level at its position.
                DecodingVersion version = replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
                        ? DecodingVersion.RELEASE_0_4
                        : DecodingVersion.RELEASE_0_3;
                Function<@Nullable BodyTestResults, Verdict> runFilter = bodyTests -> FilterEvaluator.evaluateReserved(
                        script.withVersion(version),
                        deliver.getEnvelope(),
                        IncomingEmail.getSizeBytes(content),
                        ByteBuffer.wrap(email.getHeader()),
                        email.openSource(),
                        folderExists,
                        duplicates,
                        bodyTests,
                        memory);
                command.setFilterVersion(filter.getVersion())
                        .setVerdict(
                                script.readsBody()
                                        ? filter.getBodyTests().runFilter(deliver, runFilter)
                                        : runFilter.apply(null))
                        .addAllTrackedIdHashes(duplicates.getTrackedHashes());
                resources.verdicts.recordVerdict(command.getVerdict());
                UserFilterIntake.runScript(command, mailbox.get(), email, folderExists, duplicates.getTimeMs(), memory);
                if (replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
                    command.addAllDuplicateTests(duplicates.getTests());
                    existenceByFolder.forEach((folder, exists) -> {
                        // A sender can choose a name of any length, and a longer one never exists.
                        if (folder.length() <= FolderNames.MAX_LENGTH_BYTES) {
                            command.addFolderTestsBuilder().setName(folder).setExists(exists);
                        }
                    });
                }
            }
        }
        PackedBodies.packBody(command, email, replica.getFeatureLevel());
    }

    private static EmailContent getContent(MailboxRequest request) {
        return request.hasDeliver()
                ? request.getDeliver().getContent()
                : request.getAppend().getContent();
    }
}
