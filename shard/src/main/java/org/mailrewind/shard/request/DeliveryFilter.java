package org.mailrewind.shard.request;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.ActiveFilter;
import org.mailrewind.shard.filter.FilterChain;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.filter.UserProgram;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.sieve.BodyTestResults;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.FilterUsage;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;

/** One run of the site filter and the user's script on a live delivery. */
final class DeliveryFilter {
    private static final int MAX_ERROR_CODE_POINTS = 200;

    private final ServingReplica replica;
    private final MailboxRequest request;
    private final DeliverEmail deliver;
    private final StoredMailbox mailbox;
    private final IncomingEmail email;
    private final EmailSource body;
    private final MemoryBudget.Reservation memory;
    private final FeatureLevel level;
    private final long timeMs;
    private final Map<String, Boolean> existenceByFolder = new LinkedHashMap<>();
    private final MailboxCommand.Builder command = MailboxCommand.newBuilder();

    DeliveryFilter(
            ServingReplica replica,
            MailboxRequest request,
            StoredMailbox mailbox,
            IncomingEmail email,
            EmailSource body,
            MemoryBudget.Reservation memory) {
        this.replica = replica;
        this.request = request;
        this.mailbox = mailbox;
        this.email = email;
        this.body = body;
        this.memory = memory;
        deliver = request.getDeliver();
        level = replica.getFeatureLevel();
        timeMs = replica.getTimeMs();
    }

    /**
     * Returns the fields of the delivery's command that the filters decide, for {@link #setWindowEnd}. The arguments get their steps,
     * and may throw.
     */
    MailboxCommand runFilters(LongConsumer siteSteps, LongConsumer userSteps) {
        ActiveFilter filter = replica.selectFilter(request.getAddress());
        try (FilterCache.Lease<SieveScript> script = filter.acquireScript()) {
            runSiteFilter(filter, script.get(), siteSteps);
        }
        ScriptTable scripts = new ScriptTable(mailbox);
        command.setScriptPosition(scripts.getCurrentPosition());
        Verdict siteVerdict = scripts.getCurrentPosition() != 0 && level.isAtLeast(FeatureLevel.RELEASE_0_5)
                ? Deliveries.resolveMissingFolders(
                        command.getVerdict(), mailbox.getFolders().getCount(), this::testFolder)
                : command.getVerdict();
        try (UserProgram program = FilterChain.reachesUser(siteVerdict)
                ? UserProgram.loadActive(scripts.readCurrentSet(), scripts, level, userSteps)
                : null) {
            if (program != null) {
                runUserScript(program, siteVerdict);
            }
        }
        if (level.isAtLeast(FeatureLevel.RELEASE_0_3)) {
            existenceByFolder.forEach((folder, exists) ->
                    command.addFolderTestsBuilder().setName(folder).setExists(exists));
        }
        return command.build();
    }

    /** Returns the digest of the scripts' versions and their {@link FilterInputs}, or an empty one if the email has none. */
    ByteString computeInputDigest() {
        ActiveFilter filter = replica.selectFilter(request.getAddress());
        ScriptTable scripts = new ScriptTable(mailbox);
        try (FilterCache.Lease<SieveScript> script = filter.acquireScript();
                UserProgram program = UserProgram.loadActive(scripts.readCurrentSet(), scripts, level, _ -> {})) {
            ByteString digest = new FilterInputs(script.get(), program).computeDigest(deliver, email);
            return digest.isEmpty()
                    ? digest
                    : digest.concat(ByteString.copyFromUtf8(filter.getVersion() + " " + scripts.getCurrentPosition()));
        }
    }

    /** Returns whether the mailbox's current filters may read the time in a Received field, which the input digest omits. */
    static boolean mayReadReceivedField(ServingReplica replica, String address, StoredMailbox mailbox) {
        ScriptTable scripts = new ScriptTable(mailbox);
        try (FilterCache.Lease<SieveScript> script =
                        replica.selectFilter(address).acquireScript();
                UserProgram program =
                        UserProgram.loadActive(scripts.readCurrentSet(), scripts, replica.getFeatureLevel(), _ -> {})) {
            return new FilterInputs(script.get(), program).mayReadField("Received");
        }
    }

    /**
     * Makes the windows of the {@code duplicate} tests in {@code result} end at {@code timeMs}, the time of the attempt that logs it. The
     * state machine then refuses a result whose id has expired since the run, as a replay would.
     */
    static MailboxCommand setWindowEnd(MailboxCommand result, long timeMs) {
        if (result.getDuplicateTestsCount() == 0) {
            return result;
        }
        MailboxCommand.Builder shifted = result.toBuilder();
        shifted.getDuplicateTestsBuilderList().forEach(test -> test.setWindowStartMs(test.getWindowStartMs() + timeMs));
        return shifted.build();
    }

    private boolean testFolder(String name) {
        // A script or a sender can choose a name of any length, and a longer one never exists.
        return name.length() <= FolderNames.MAX_LENGTH_BYTES
                && existenceByFolder.computeIfAbsent(
                        FolderNames.normalize(name),
                        folder -> mailbox.getFolders().find(folder) != null);
    }

    private DuplicateTests startDuplicateTests() {
        return new DuplicateTests(hash -> new TrackedIdTable(mailbox).findTimeMs(hash), timeMs);
    }

    private void addDuplicateTests(DuplicateTests duplicates) {
        command.addAllTrackedIdHashes(duplicates.getTrackedHashes());
        if (level.isAtLeast(FeatureLevel.RELEASE_0_3)) {
            // Until setWindowEnd, the start is relative to the window's end.
            duplicates
                    .getTests()
                    .forEach(test -> command.addDuplicateTests(
                            test.toBuilder().setWindowStartMs(test.getWindowStartMs() - timeMs)));
        }
    }

    private void runSiteFilter(ActiveFilter filter, SieveScript script, LongConsumer steps) {
        if (email.hasFieldBeyond(SieveScript.MAX_HEADER_BYTES, script::mayReadField)) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_LIMIT_EXCEEDED,
                    "the filter would not see the header fields beyond " + SieveScript.MAX_HEADER_BYTES + " bytes");
        }
        DuplicateTests duplicates = startDuplicateTests();
        // A replay derives a recorded verdict's version from the feature level at its position.
        DecodingVersion version =
                level.isAtLeast(FeatureLevel.RELEASE_0_4) ? DecodingVersion.RELEASE_0_4 : DecodingVersion.RELEASE_0_3;
        Function<@Nullable BodyTestResults, Verdict> runFilter =
                bodyTests -> FilterEvaluator.toVerdict(script.withVersion(version)
                        .evaluate(
                                new SieveInput(
                                        deliver.getEnvelope().getSender(),
                                        deliver.getEnvelope().getRecipient(),
                                        IncomingEmail.getSizeBytes(deliver.getContent()),
                                        ByteBuffer.wrap(email.getHeader()),
                                        body,
                                        this::testFolder,
                                        duplicates,
                                        bodyTests),
                                new MemoryMeter(memory),
                                steps));
        command.setFilterVersion(filter.getVersion())
                .setVerdict(
                        script.readsBody()
                                ? filter.getBodyTests()
                                        .runFilter(IncomingEmail.copyStableFingerprint(deliver), runFilter)
                                : runFilter.apply(null));
        addDuplicateTests(duplicates);
    }

    private void runUserScript(UserProgram program, Verdict siteVerdict) {
        DuplicateTests duplicates = startDuplicateTests();
        FilterChain.Result result = FilterChain.evaluateDelivery(
                siteVerdict,
                program,
                new FilterChain.Input(
                        request.getAddress(),
                        deliver.getEnvelope(),
                        IncomingEmail.getSizeBytes(deliver.getContent()),
                        timeMs,
                        ByteBuffer.wrap(email.getHeader()),
                        body,
                        this::testFolder,
                        duplicates,
                        0),
                memory);
        result = limitReplies(result, siteVerdict);
        int[] error = result.error().codePoints().limit(MAX_ERROR_CODE_POINTS).toArray();
        UserFilterRun.Builder run = UserFilterRun.newBuilder()
                .setTimeMs(program.mayReadTime() ? timeMs : 0)
                .setReadsMailbox(program.readsMailbox())
                .addAllTrackedIdHashes(duplicates.getTrackedHashes())
                .addAllActions(result.listActions())
                .setError(new String(error, 0, error.length));
        if (!command.getVerdict().equals(Deliveries.KEEP)) {
            run.setSiteVerdict(command.getVerdict());
        }
        if (!siteVerdict.equals(command.getVerdict())) {
            run.setResolvedSiteVerdict(siteVerdict);
        }
        command.setVerdict(result.verdict()).setUserFilter(run).addAllOutgoingMail(result.outgoingMail());
        addDuplicateTests(duplicates);
    }

    /** While the mailbox's outbox is at its limit, it takes no further text. An email that is not rejected is kept. */
    private FilterChain.Result limitReplies(FilterChain.Result result, Verdict siteVerdict) {
        if (result.outgoingMail().stream().allMatch(DeliveryFilter::isForward)
                || !FilterUsage.isAtLimit(mailbox, FilterUsage.Kind.QUEUED_REPLIES)) {
            return result;
        }
        boolean isRejected = result.listActions().stream()
                .anyMatch(action -> action.getKind() == OutgoingKind.OUTGOING_KIND_REJECTION);
        return new FilterChain.Result(
                isRejected ? siteVerdict : result.verdict(),
                result.outgoingMail().stream().filter(DeliveryFilter::isForward).toList(),
                "no reply is sent while " + (FilterUsage.MAX_BYTES >> 20) + " MiB of the mailbox's replies are queued");
    }

    private static boolean isForward(OutgoingMail mail) {
        return mail.getAction().getKind() == OutgoingKind.OUTGOING_KIND_FORWARD;
    }

    /** Returns the site filter's verdict in a result of {@link #runFilters}. */
    static Verdict getSiteVerdict(MailboxCommand result) {
        if (!result.hasUserFilter()) {
            return result.getVerdict();
        }
        return result.getUserFilter().hasSiteVerdict() ? result.getUserFilter().getSiteVerdict() : Deliveries.KEEP;
    }
}
