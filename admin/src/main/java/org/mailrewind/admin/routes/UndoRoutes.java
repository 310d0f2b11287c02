package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CommitStage;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.GetRetention;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Rescan;
import org.mailrewind.client.proto.UndoMailboxView;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.CommittedUndos;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.Operations;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoConflicts;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.model.DomainNames;

/**
 * The undo commands. Each logs one coordinator command; the coordinator's leader does the rest.
 *
 * @param hasScanner whether this node has the setting {@code scanner.url}
 * @param hasRelay whether it has {@code relay.address}
 */
public record UndoRoutes(Backend backend, boolean hasScanner, boolean hasRelay) {
    private static final int MAX_LIST_LENGTH = 1_000;
    /** A shard that cannot answer this quickly does not delay the rewind; the coordinator waits for it instead. */
    private static final Duration POINT_CHECK_TIMEOUT = Duration.ofMillis(500);

    private static final int REWIND_WAIT_MS = 5_000;
    private static final String ALLOW_UNAVAILABLE = "allow_unavailable";
    private static final List<String> REWIND_FIELDS = List.of("to", "mailboxes", "domains", ALLOW_UNAVAILABLE);
    private static final List<String> REPAIR_FIELDS = List.of(
            "filter",
            "override_later_filters",
            "user_filter",
            "rescan",
            "rescan_if",
            "rescore",
            "since",
            "until",
            "cancel_operations",
            "cancel_clients",
            "revert_undos",
            "notice");

    public void register(Router router) {
        router.addQuery("/undos", this::listUndos);
        router.addQuery("/undo", request -> describeUndo(request, getUndoId(request), Backend.getWaitMs(request)));
        router.addQuery("/undo/report", this::getReport);
        router.addQuery("/undo/unchanged", this::listUnchangedEmails);
        router.addQuery("/undo/inspect", this::inspectMailbox);
        router.addAction("POST", "/undo/rewind", this::rewind);
        router.addAction("POST", "/undo/run", this::run);
        router.addAction("POST", "/undo/repair", this::repair, "id");
        router.addAction("POST", "/undo/replay", this::replay, "id");
        router.addAction("POST", "/undo/commit", this::commit, "id");
        router.addAction("POST", "/undo/abort", request -> act(request, UndoAction.UNDO_ACTION_ABORT), "id");
        router.addAction("POST", "/undo/pause", request -> act(request, UndoAction.UNDO_ACTION_PAUSE), "id");
        router.addAction("POST", "/undo/resume", request -> act(request, UndoAction.UNDO_ACTION_RESUME), "id");
        router.addAction("POST", "/undo/verify", request -> act(request, UndoAction.UNDO_ACTION_VERIFY), "id");
        router.addAction("POST", "/undo/release", this::releaseHistory);
    }

    private JsonNode releaseHistory(Request request) throws InterruptedException {
        String address = MailboxRoutes.resolveAddress(
                backend, request.readFields("mailbox").getText("mailbox"));
        backend.checkUpgradeFinished("release of history");
        backend.checkPrecondition(request, () -> MailboxRoutes.checkMailboxes(backend, List.of(address), false));
        backend.recordAction(request, "undo release", address);
        ControlRequest.Builder release = ControlRequest.newBuilder()
                .setReleaseHistory(address)
                .setRequestId(Backend.createRequestId(request, 1));
        return Json.createObject()
                .put("mailbox", address)
                .put(
                        "released_undos",
                        backend.callShard(backend.findShard(address), release).getCount());
    }

    private JsonNode rewind(Request request) throws InterruptedException {
        Fields fields = request.readFields(REWIND_FIELDS.toArray(String[]::new));
        return describeUndo(request, open(request, fields, UndoGoal.UNDO_GOAL_MANUAL), REWIND_WAIT_MS);
    }

    private JsonNode run(Request request) throws InterruptedException {
        Fields fields = request.readFields(Stream.of(REWIND_FIELDS, REPAIR_FIELDS, List.of("commit"))
                .flatMap(List::stream)
                .toArray(String[]::new));
        UndoGoal goal = fields.getBoolean("commit", true) ? UndoGoal.UNDO_GOAL_COMMIT : UndoGoal.UNDO_GOAL_REPLAY;
        return describeUndo(request, open(request, fields, goal), 0);
    }

    private JsonNode repair(Request request) throws InterruptedException {
        Fields fields = request.readFields(REPAIR_FIELDS.toArray(String[]::new));
        Repair repair = parseRepair(fields, backend.getTimeMs());
        checkTimesUsable(repair.getSince(), repair.getUntil());
        CoordinatorState state = queryUndo(getUndoId(request), 0);
        backend.checkPrecondition(request, () -> {
            if (getUndoId(request) == 0) {
                UndoConflicts.checkUnambiguous(state.getOpenUndoIdsList());
            }
            // Operators preview a repair of verdicts on a few mailboxes, together with its other parts. The commit
            // checks those.
            if (!repair.hasFilterSource() && !repair.hasRescan()) {
                RepairScopes.checkOverlap(backend, repair, getOpenUndo(state).getScope());
            }
            RepairScopes.checkOperationsRetained(backend, repair, POINT_CHECK_TIMEOUT);
        });
        ChangeUndo.Builder change =
                ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_REPAIR).setRepair(repair);
        NoticeRoutes.findUndoWording(fields).ifPresent(change::setNotice);
        return change(request, change, REWIND_WAIT_MS);
    }

    /** Returns the queried undo if it is open, and otherwise the default instance. */
    private static Undo getOpenUndo(CoordinatorState state) {
        return States.findLatestUndo(state)
                .filter(undo -> state.getOpenUndoIdsList().contains(undo.getId()))
                .orElse(Undo.getDefaultInstance());
    }

    private JsonNode replay(Request request) throws InterruptedException {
        return change(
                request,
                parsePhase(request, request.readFields("skip", ALLOW_UNAVAILABLE), UndoAction.UNDO_ACTION_REPLAY),
                0);
    }

    private JsonNode commit(Request request) throws InterruptedException {
        Fields fields =
                request.readFields("skip", ALLOW_UNAVAILABLE, "repair_revision", "active_filter_version", "stage");
        // The coordinator's leader may run release 0.4.0, which would accept the commit.
        backend.checkUpgradeFinished("commit");
        ChangeUndo.Builder commit = parsePhase(request, fields, UndoAction.UNDO_ACTION_COMMIT);
        CoordinatorState state = queryUndo(getUndoId(request), 0);
        Undo undo = getOpenUndo(state);
        if (undo.getState() == UndoState.UNDO_STATE_REPLAYED
                && (getUndoId(request) != 0 || state.getOpenUndoIdsCount() == 1)) {
            backend.checkPrecondition(
                    request, () -> RepairScopes.checkOverlap(backend, undo.getRepair(), undo.getScope()));
        }
        fields.findCount("repair_revision").ifPresent(commit::setRepairRevision);
        fields.findCount("active_filter_version").ifPresent(commit::setActiveFilterVersion);
        Optional<Fields> stage = fields.findObject("stage", "mailboxes", "domains", "percent");
        if (stage.isPresent()) {
            commit.setStage(
                    parseStage(request, stage.get(), commit.getAllowsUnavailable() || allowsUnavailable(request)));
        }
        return change(request, commit, 0);
    }

    /** Returns whether an earlier command has given {@code --allow-unavailable} to the open undo that {@code request} addresses. */
    private boolean allowsUnavailable(Request request) throws InterruptedException {
        CoordinatorState state =
                backend.query(Backend.createQuery(Subject.SUBJECT_UNDOS).setId(getUndoId(request)));
        return state.getUndosList().stream()
                .anyMatch(undo -> state.getOpenUndoIdsList().contains(undo.getId()) && undo.getAllowsUnavailable());
    }

    private CommitStage parseStage(Request request, Fields fields, boolean allowsUnavailable)
            throws InterruptedException {
        UndoScope scope = parseScope(backend, fields);
        Optional<Long> percent = fields.findCount("percent");
        if (percent.isEmpty() && scope.equals(UndoScope.getDefaultInstance())) {
            throw ApiException.invalid("a stage needs a mailbox, a domain or a percentage");
        }
        if (percent.filter(value -> value < 1 || value > CommitExtents.MAX_PERCENT)
                .isPresent()) {
            throw ApiException.invalid("a stage's percentage must be from 1 to 100, not " + percent.get());
        }
        backend.checkPrecondition(request, () -> checkScope(backend, scope, allowsUnavailable));
        return CommitStage.newBuilder()
                .setScope(scope)
                .setPercent(percent.map(Long::intValue).orElse(CommitExtents.MAX_PERCENT))
                .build();
    }

    private ChangeUndo.Builder parsePhase(Request request, Fields fields, UndoAction action)
            throws InterruptedException {
        List<String> skipped = parseList(fields, "skip", text -> MailboxRoutes.resolveAddress(backend, text));
        boolean allowsUnavailable = fields.getBoolean(ALLOW_UNAVAILABLE, false);
        // An alias or a mistyped address would skip nothing, and the intended mailbox would be cut over.
        if (!skipped.isEmpty()) {
            backend.checkPrecondition(
                    request,
                    () -> MailboxRoutes.checkMailboxes(
                            backend, skipped, allowsUnavailable || allowsUnavailable(request)));
        }
        if (allowsUnavailable) {
            backend.checkUpgradeFinished("step with --allow-unavailable");
        }
        return ChangeUndo.newBuilder()
                .setAction(action)
                .addAllSkippedAddresses(skipped)
                .setAllowsUnavailable(allowsUnavailable);
    }

    private JsonNode act(Request request, UndoAction action) throws InterruptedException {
        request.readFields();
        return change(request, ChangeUndo.newBuilder().setAction(action), 0);
    }

    private JsonNode change(Request request, ChangeUndo.Builder change, int waitMs) throws InterruptedException {
        return describeUndo(
                request,
                backend.submit(request, Command.newBuilder().setChangeUndo(change.setUndo(getUndoId(request)))),
                waitMs);
    }

    private long open(Request request, Fields fields, UndoGoal goal) throws InterruptedException {
        // A coordinator leader of an earlier release would accept the undo, under that release's rules.
        backend.checkUpgradeFinished("undo");
        long nowMs = backend.getTimeMs();
        OpenUndo.Builder open = OpenUndo.newBuilder()
                .setGoal(goal)
                .setAllowsUnavailable(fields.getBoolean(ALLOW_UNAVAILABLE, false))
                .setRewindPoint(Arguments.parsePoint("the rewind point", fields.getText("to"), nowMs))
                .setRepair(parseRepair(fields, nowMs))
                .setScope(parseScope(backend, fields));
        NoticeRoutes.findUndoWording(fields).ifPresent(open::setNotice);
        checkTimesUsable(
                open.getRewindPoint(),
                open.getRepair().getSince(),
                open.getRepair().getUntil());
        backend.checkPrecondition(request, () -> {
            checkScope(backend, open.getScope(), open.getAllowsUnavailable());
            RepairScopes.checkOverlap(backend, open.getRepair(), open.getScope());
            try {
                checkRetained(open.getRewindPoint(), open.getScope());
            } catch (RefusedException refusal) {
                open.setScope(findImpliedScope(open).orElseThrow(() -> refusal));
                checkRetained(open.getRewindPoint(), open.getScope());
            }
            RepairScopes.checkOperationsRetained(backend, open.getRepair(), POINT_CHECK_TIMEOUT);
        });
        return backend.submit(request, Command.newBuilder().setOpenUndo(open));
    }

    /**
     * Returns the mailboxes of the cancelled operations, if {@code open} has no scope and can change no other mailbox.
     * With that scope it has the same result, and needs no history of the other shards.
     */
    private Optional<UndoScope> findImpliedScope(OpenUndo.Builder open) throws InterruptedException {
        List<Long> operationIds = open.getRepair().getCancelledOperationsList();
        Repair cancellation =
                Repair.newBuilder().addAllCancelledOperations(operationIds).build();
        if (operationIds.isEmpty()
                || !open.getRepair().equals(cancellation)
                || !open.getScope().equals(UndoScope.getDefaultInstance())) {
            return Optional.empty();
        }
        CoordinatorState state = backend.query(Backend.createQuery(Subject.SUBJECT_OPERATIONS));
        List<String> addresses = operationIds.stream()
                .map(id -> States.findOperation(state, id)
                        .map(Operations::getMailboxAddress)
                        .orElse(""))
                .distinct()
                .toList();
        return addresses.contains("")
                ? Optional.empty()
                : Optional.of(UndoScope.newBuilder().addAllAddresses(addresses).build());
    }

    static UndoScope parseScope(Backend backend, Fields fields) {
        return UndoScope.newBuilder()
                .addAllAddresses(parseList(fields, "mailboxes", text -> MailboxRoutes.resolveAddress(backend, text)))
                .addAllDomains(parseList(fields, "domains", Arguments::parseDomain).stream()
                        .flatMap(domain -> DomainNames.listSpellings(domain).stream())
                        .distinct()
                        .toList())
                .build();
    }

    /** Refuses a mailbox or a domain that does not exist, which would otherwise select nothing without a word. */
    static void checkScope(Backend backend, UndoScope scope, boolean allowsUnavailable) {
        MailboxRoutes.checkMailboxes(backend, scope.getAddressesList(), allowsUnavailable);
        scope.getDomainsList().forEach(domain -> MailboxRoutes.checkDomain(backend, domain, allowsUnavailable));
    }

    private void checkTimesUsable(Point... points) {
        if (Stream.of(points).anyMatch(Point::hasTimeMs)) {
            backend.checkClockSynchronized();
        }
    }

    /** Refuses a point behind the retention horizon before an undo is opened for it. */
    private void checkRetained(Point point, UndoScope scope) throws InterruptedException {
        int[] shards = UndoDirectives.listShards(
                Undo.newBuilder().setIsConcurrent(true).setScope(scope), backend.getShardCount());
        List<CompletableFuture<ControlResponse>> calls = IntStream.of(shards)
                .mapToObj(shard -> backend.startCall(
                        shard,
                        ControlRequest.newBuilder().setResolvePoint(point).setScope(scope),
                        POINT_CHECK_TIMEOUT))
                .toList();
        List<Integer> refusingShards = IntStream.range(0, calls.size())
                .filter(index -> calls.get(index)
                        .handle((_, error) -> error instanceof RefusedException refusal
                                && refusal.getCode() == FailureCode.FAILURE_CODE_POINT_UNAVAILABLE)
                        .join())
                .mapToObj(index -> shards[index])
                .toList();
        // Only a shard knows whether it has a mailbox of a domain. If it has, it refuses the undo itself.
        boolean mayConcernAll = scope.getAddressesCount() == 0
                && (scope.getDomainsCount() == 0 || refusingShards.size() == calls.size());
        List<Integer> blockingShards = mayConcernAll
                ? refusingShards
                : scope.getAddressesList().stream()
                        .map(backend::findShard)
                        .filter(refusingShards::contains)
                        .toList();
        if (!blockingShards.isEmpty() && isKnownPoint(point)) {
            List<CompletableFuture<ControlResponse>> retentions = blockingShards.stream()
                    .distinct()
                    .map(shard -> backend.startCall(
                            shard,
                            ControlRequest.newBuilder()
                                    .setGetRetention(GetRetention.getDefaultInstance())
                                    .setScope(scope),
                            Backend.SHARD_TIMEOUT))
                    .toList();
            long horizonMs = retentions.stream()
                    .mapToLong(call -> call.join().getRetention().getHorizonMs())
                    .max()
                    .orElseThrow();
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_POINT_UNAVAILABLE,
                    "the history at " + Names.formatPoint(point)
                            + " has been reclaimed; the oldest possible rewind point is "
                            + Names.formatTime(horizonMs)
                            + (mayConcernAll && refusingShards.size() < calls.size()
                                    ? "; some shards still have that history, so an undo with `--mailbox` may reach it"
                                    : ""));
        }
    }

    /** The coordinator gives the better error for a point that never existed or is in the future. */
    private boolean isKnownPoint(Point point) throws InterruptedException {
        return switch (point.getKindCase()) {
            case SNAPSHOT ->
                backend
                        .query(Backend.createQuery(Subject.SUBJECT_SNAPSHOTS).setName(point.getSnapshot()))
                        .getSnapshotsList()
                        .stream()
                        .anyMatch(snapshot -> snapshot.getCompletedMs() != 0);
            case FILTER_VERSION ->
                backend
                        .query(Backend.createQuery(Subject.SUBJECT_FILTERS).setId(point.getFilterVersion()))
                        .getFiltersList()
                        .stream()
                        .anyMatch(filter -> filter.getCompletedMs() != 0);
            case TIME_MS, KIND_NOT_SET -> point.getTimeMs() <= backend.getTimeMs();
        };
    }

    private Repair parseRepair(Fields fields, long nowMs) {
        Repair.Builder repair = Repair.newBuilder()
                .setOverridesLaterFilters(fields.getBoolean("override_later_filters", false))
                .addAllCancelledOperations(parseList(
                        fields,
                        "cancel_operations",
                        text -> Arguments.parseId("operation", Names.OPERATION_PREFIX, text)))
                .addAllCancelledClients(parseList(fields, "cancel_clients", Arguments::parseClientAddress))
                .addAllRevertedUndos(parseList(fields, "revert_undos", UndoRoutes::parseUndoId));
        fields.findText("filter").map(Arguments::checkFilter).ifPresent(repair::setFilterSource);
        fields.findText("user_filter")
                .ifPresent(source -> repair.setUserFilterSource(Arguments.checkUserScript(source, hasRelay)));
        fields.findText("since").ifPresent(text -> repair.setSince(Arguments.parsePoint("since", text, nowMs)));
        fields.findText("until").ifPresent(text -> repair.setUntil(Arguments.parseRangeEnd(text, nowMs)));
        Optional<String> condition = fields.findText("rescan_if").map(Arguments::checkRescanCondition);
        boolean isRescore = fields.getBoolean("rescore", false);
        if (fields.getBoolean("rescan", condition.isPresent() || isRescore)) {
            if (!hasScanner) {
                throw ApiException.invalid((isRescore ? "a rescore" : "a rescan")
                        + " needs the setting scanner.url on every storage node");
            }
            repair.setRescan(Rescan.newBuilder().setRescore(isRescore).setCondition(condition.orElse("")));
        } else if (isRescore) {
            throw ApiException.invalid("the field 'rescore' contradicts 'rescan': false");
        } else if (condition.isPresent()) {
            throw ApiException.invalid("the field 'rescan_if' contradicts 'rescan': false");
        }
        return repair.build();
    }

    private static <T> List<T> parseList(Fields fields, String name, Function<String, T> parser) {
        return fields.getTexts(name, MAX_LIST_LENGTH).stream()
                .distinct()
                .map(parser)
                .toList();
    }

    private JsonNode listUndos(Request request) throws InterruptedException {
        CoordinatorState state = backend.query(Backend.createQuery(Subject.SUBJECT_UNDOS));
        UndoJson json = new UndoJson(
                backend.getTopology(), state.getTimeMs(), request.token().orElseThrow());
        CommittedUndos committed = new CommittedUndos(state.getUndosList());
        return Json.createObject(
                "undos",
                Json.toArray(
                        state.getUndosList(),
                        undo -> json.describeStatus(undo)
                                .put("in_force", committed.isInForce(undo))
                                .set(
                                        "reverted_by",
                                        Json.toArray(committed.listRevertingIds(undo), Names::formatUndo))));
    }

    private JsonNode describeUndo(Request request, long id, int waitMs) throws InterruptedException {
        CoordinatorState state = queryUndo(id, waitMs);
        UndoJson json = new UndoJson(
                backend.getTopology(), state.getTimeMs(), request.token().orElseThrow());
        return States.findLatestUndo(state)
                .map(json::describeStatus)
                .orElseGet(json::describeAbsence)
                .set("open_undos", Json.toArray(state.getOpenUndoIdsList(), Names::formatUndo));
    }

    /** The default undo can change between two pages. */
    private JsonNode listUnchangedEmails(Request request) throws InterruptedException {
        long id = getUndoId(request) != 0
                ? getUndoId(request)
                : UnchangedVerdicts.Cursor.readFrom(request)
                        .map(UnchangedVerdicts.Cursor::undoId)
                        .orElse(0L);
        return UnchangedVerdicts.listPage(backend, request, getReplayedUndo(id));
    }

    private Undo getReplayedUndo(long id) throws InterruptedException {
        Undo undo = getUndo(id);
        if (undo.getState() == UndoState.UNDO_STATE_REWOUND) {
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    "undo " + Names.formatUndo(undo.getId()) + " has no report yet; run `undo replay` first");
        }
        return undo;
    }

    private JsonNode getReport(Request request) throws InterruptedException {
        Undo undo = getReplayedUndo(getUndoId(request));
        return request.findParameter("mailbox").isPresent()
                ? markIfSkipped(UndoJson.describeMailbox(fetchMailboxView(request, undo, false)), request, undo)
                : UndoJson.describeReport(undo);
    }

    private JsonNode inspectMailbox(Request request) throws InterruptedException {
        Undo undo = getUndo(getUndoId(request));
        UndoMailboxView view = fetchMailboxView(request, undo, true);
        ObjectNode json = markIfSkipped(UndoJson.describeMailbox(view), request, undo)
                .put("mailbox", MailboxRoutes.resolveAddress(backend, request.getParameter("mailbox")));
        json.set("snapshot", Json.toArray(view.getSnapshotList(), MailJson::describeTimelineFolder));
        json.set("live", Json.toArray(view.getLiveList(), MailJson::describeTimelineFolder));
        return json.set("repaired", Json.toArray(view.getRepairedList(), MailJson::describeTimelineFolder));
    }

    private ObjectNode markIfSkipped(ObjectNode mailbox, Request request, Undo undo) {
        String address = MailboxRoutes.resolveAddress(backend, request.getParameter("mailbox"));
        return UndoJson.listSkippedAddresses(undo).contains(address) ? mailbox.put("skipped", true) : mailbox;
    }

    private UndoMailboxView fetchMailboxView(Request request, Undo undo, boolean includeTimelines) {
        String address = MailboxRoutes.resolveAddress(backend, request.getParameter("mailbox"));
        if (!UndoDirectives.includesShard(undo, backend.findShard(address), backend.getShardCount())) {
            throw ApiException.invalid(address + " is outside the scope of undo " + Names.formatUndo(undo.getId()));
        }
        checkShardReplayed(undo, backend.findShard(address));
        InspectUndo.Builder inspect = InspectUndo.newBuilder()
                .setUndo(undo.getId())
                .setAddress(address)
                .setIncludeTimelines(includeTimelines);
        return backend.callShard(
                        backend.findShard(address), ControlRequest.newBuilder().setInspectUndo(inspect))
                .getUndoMailbox();
    }

    /** Refuses a query to a shard that the last step has omitted, because it has an earlier repair or none. */
    static void checkShardReplayed(Undo undo, int shard) {
        if (undo.getCommitStartedMs() == 0
                && undo.getSummary().getUnavailableShardsList().contains(shard)) {
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    "shard " + shard + " was unavailable in the last step of undo " + Names.formatUndo(undo.getId())
                            + ", so its mailboxes have no preview; run `undo replay` when it has returned");
        }
    }

    /** An {@code id} of zero selects the open undo, or else the latest that was not aborted. */
    private Undo getUndo(long id) throws InterruptedException {
        if (id == 0) {
            CoordinatorState state = backend.query(Backend.createQuery(Subject.SUBJECT_UNDOS));
            UndoConflicts.checkUnambiguous(state.getOpenUndoIdsList());
            id = state.getOpenUndoIdsList().stream()
                    .findFirst()
                    .or(() -> States.findLatestUnabortedUndo(state).map(Undo::getId))
                    .orElse(0L);
        }
        Undo undo = States.findLatestUndo(queryUndo(id, 0))
                .orElseThrow(() -> ApiException.notFound("there is no undo; start one with `undo rewind`"));
        if (undo.getState() == UndoState.UNDO_STATE_ABORTED) {
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    "undo " + Names.formatUndo(undo.getId()) + " was aborted and changed nothing");
        }
        return undo;
    }

    private CoordinatorState queryUndo(long id, int waitMs) throws InterruptedException {
        CoordinatorState state = backend.query(
                Backend.createQuery(Subject.SUBJECT_UNDOS).setId(id).setWaitMs(waitMs));
        if (id != 0 && state.getUndosCount() == 0) {
            throw ApiException.notFound("there is no undo " + Names.formatUndo(id) + "; see `undo list`");
        }
        return state;
    }

    /** Returns zero if the request has no id. */
    private static long getUndoId(Request request) {
        return request.findParameter("id").map(UndoRoutes::parseUndoId).orElse(0L);
    }

    static long parseUndoId(String text) {
        return Arguments.parseId("undo", Names.UNDO_PREFIX, text);
    }
}
