package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.ACKNOWLEDGED_VERB_SURVIVES;
import static org.mailrewind.systemtests.property.Checker.HISTORY_KEEPS_ORDER;
import static org.mailrewind.systemtests.property.Checker.RESPONSE_EQUALS_MODEL;
import static org.mailrewind.systemtests.property.Checker.STORE_EQUALS_MODEL;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.body.Verification;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.ReferenceMailbox;
import org.mailrewind.systemtests.reference.Rule;
import org.mailrewind.systemtests.reference.Verb;

/**
 * One mailbox in the store, and its model. The model takes only positions, UIDs and a return's undo from the store, since the
 * specification leaves their values open.
 */
final class MailboxUnderTest {
    private record LoggedVerb(long position, String action) {}

    final String address;
    final MailboxId id;
    final ReferenceMailbox model;
    final UidChecker uidChecker = new UidChecker();
    final Forwards forwards = new Forwards();

    final SteppedShard shard;

    /** A commit is running, and has not reached this mailbox yet. */
    boolean awaitsCutover;

    private final Queue<LoggedVerb> unmatchedVerbs = new ArrayDeque<>();
    private final LossChecker lossChecker = new LossChecker(this::readNotice);

    /** For each email that has lost its last message, the position of the step that removed it. */
    private final Map<Long, Long> releasePositions = new HashMap<>();

    private long lastPosition;
    private Observation observation;
    private MailboxRequest.Builder lastRequest = MailboxRequest.newBuilder();

    MailboxUnderTest(SteppedShard shard, String address, Set<Rule> disabledRules) {
        this.shard = shard;
        this.address = address;
        id = MailboxId.of(new Address(address));
        model = new ReferenceMailbox(
                this::takePosition, disabledRules, shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2));

        compareAfter(() -> {});
    }

    /** Returns the state after the last step. */
    Observation getObservation() {
        return observation;
    }

    MailboxResponse call(MailboxRequest.Builder request) {
        return call(request, false);
    }

    MailboxResponse call(MailboxRequest.Builder request, boolean folderMayBeMissing) {
        MailboxResponse response = send(request);
        boolean isFolderMissing = response.getFailure().getCode() == FailureCode.FAILURE_CODE_NO_SUCH_FOLDER;
        RESPONSE_EQUALS_MODEL.check(
                !response.hasFailure() || (isFolderMissing && folderMayBeMissing),
                () -> "refused: " + response.getFailure());
        return response;
    }

    /** Requires that the shard refuses {@code request} and applies nothing. */
    void checkRefusal(MailboxRequest.Builder request, FailureCode expectedCode) {
        RESPONSE_EQUALS_MODEL.checkEqual(send(request).getFailure().getCode(), expectedCode, "the refusal");
        compareAfter(() -> {});
    }

    /** Ends a step: {@code modelStep} must log the verbs that the store has logged, and reach the same contents. */
    void compareAfter(Runnable modelStep) {
        Observation actual;
        List<HistoryRecord> records = new ArrayList<>();
        try (ShardView view = shard.openView()) {
            StoredMailbox mailbox = view.findMailbox(id);
            try (HistoryCursor history = mailbox.getHistory().open(lastPosition)) {
                history.forEachRemaining(record -> {
                    records.add(record);
                    lastPosition = record.getPosition();
                    String action = record.getVerb().getActionCase().name().replace("_", "");
                    unmatchedVerbs.add(new LoggedVerb(lastPosition, action));
                });
            }
            actual = Observation.read(mailbox);
        }
        lossChecker.checkStep(
                lastRequest, records, actual, shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3));
        modelStep.run();
        HISTORY_KEEPS_ORDER.checkEqual(List.copyOf(unmatchedVerbs), List.of(), "verbs that no request explains");
        STORE_EQUALS_MODEL.checkEqual(actual.contents(), model.getContents(), "the contents");
        uidChecker.checkStep(actual);
        if (observation != null) {
            observation
                    .contents()
                    .messages()
                    .values()
                    .forEach(message -> releasePositions.put(message.emailId(), lastPosition));
        }
        actual.contents().messages().values().forEach(message -> releasePositions.remove(message.emailId()));
        observation = actual;
        forwards.removeIfMissing(uidChecker.getLastUndeleted().uids().keySet());
    }

    /** Returns whether the email's last message was removed by a verb that has expired, so that the store reclaims it. */
    boolean isEmailExpired(long emailId) {
        return releasePositions.getOrDefault(emailId, Long.MAX_VALUE) <= readHorizonPosition();
    }

    /** The span of one of the mailbox's undos can hold its horizon behind the shard's. */
    long readHorizonPosition() {
        try (ShardView view = shard.openView()) {
            long position = view.findMailbox(id).getHorizon().position();
            HISTORY_KEEPS_ORDER.check(
                    position <= view.getHorizonPosition(), () -> "the horizon " + position + " exceeds the shard's");
            return position;
        }
    }

    NoticeRecords readNotice(long emailId) {
        try (ShardView view = shard.openView()) {
            return NoticeRecords.parseNotice(
                    view.findMailbox(id).getEmails().readWhole(new EmailId(emailId), Verification.REQUIRED));
        }
    }

    /** Returns the undo whose follow-up notice lists the message's returns. */
    long readGuardUndo(MessageKey key) {
        try (ShardView view = shard.openView()) {
            return view.findMailbox(id)
                    .getMessages()
                    .find(MessageId.of(key.position(), key.ordinal()))
                    .guard()
                    .undo();
        }
    }

    /** Adds the history to any failure of {@code step}. */
    void runStep(Runnable step) {
        try {
            step.run();
        } catch (AssertionError | RuntimeException e) {
            e.addSuppressed(new AssertionError(address + " after the request " + lastRequest + "\n" + observation + "\n"
                    + model.getHistory().stream().map(Object::toString).collect(Collectors.joining("\n"))));
            throw e;
        }
    }

    private MailboxResponse send(MailboxRequest.Builder request) {
        lastRequest = request;
        return shard.call(request.setAddress(address));
    }

    private long takePosition(Verb verb) {
        LoggedVerb logged = unmatchedVerbs.poll();
        ACKNOWLEDGED_VERB_SURVIVES.check(logged != null, () -> "the history lacks " + verb);
        HISTORY_KEEPS_ORDER.check(
                logged.action().equalsIgnoreCase(verb.getName()), () -> "the history has " + logged + ", not " + verb);
        return logged.position();
    }
}
