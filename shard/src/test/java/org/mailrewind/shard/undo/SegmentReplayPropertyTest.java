package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** Compares replays from segments with plain ones, in histories with users' scripts, cancelled clients and earlier undos. */
class SegmentReplayPropertyTest extends UserFilterFixture {
    private static final List<String> FOLDERS = List.of("INBOX", "Junk", "Trash", "Archive");
    private static final List<String> SITE_TESTS = List.of(
            "header :is \"X-Score\" \"#\"", "anyof (address :domain \"from\" \"d#.example\", not exists \"To\")");
    private static final List<String> USER_TESTS =
            List.of("header :is \"X-Score\" \"#\"", "duplicate", "mailboxexists \"Work#\"", "body :contains \"Text\"");
    private static final List<String> SITE_ACTIONS =
            List.of("discard; stop;", "fileinto \"Junk\";", "fileinto :create \"Work#\";", "keep;");
    private static final List<String> USER_ACTIONS =
            List.of("discard;", "fileinto \"Archive\";", "fileinto :create \"Work#\";", FORWARD);

    private Random random = new Random(0);
    private int emailCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("shortcuts.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void segmentsGiveThePlainResult(long seed) throws IOException {
        random = new Random(seed);
        List<String> rules = new ArrayList<>();
        while (rules.size() < 4) {
            rules.add(generateRule(SITE_TESTS, SITE_ACTIONS));
        }
        activateFilter(String.join("\n", rules));
        for (int round = 0; round < 4; round++) {
            for (int count = 0; count < 40; count++) {
                applyRandomVerb();
            }
            try (ShardView view = engine.context.openView()) {
                SegmentBuilder.updateSegments(view, 1, Long.MAX_VALUE);
            }
            rules.set(random.nextInt(rules.size()), generateRule(SITE_TESTS, SITE_ACTIONS));
            Repair.Builder repair =
                    random.nextInt(4) == 0 ? cancelHijacker() : createFilterRepair(String.join("\n", rules));
            if (round > 0 && random.nextInt(4) == 0) {
                repair.addRevertedUndos(directive.getUndo());
            }

            assertThat(replayMailbox(repair, true)).isEqualTo(replayMailbox(repair, false));
            checkDerivedEmailRows(repair);
            runUndo(repair);
            checkEmailUsage();
        }
    }

    private List<Object> replayMailbox(Repair.Builder repair, boolean usesShortcuts) {
        try (ShardView view = engine.context.openView()) {
            StoredMailbox mailbox = view.findMailbox(MailboxId.of(new Address(Requests.ADDRESS)));
            MailboxReplayer replayer = runReplayer(mailbox, repair, usesShortcuts);
            return List.of(
                    replayer.computeDiff(mailbox), replayer.computeTotals(mailbox), replayer.listUnchangedEmails());
        }
    }

    private void applyRandomVerb() {
        switch (random.nextInt(24)) {
            case 0 -> activateScript(generateRule(USER_TESTS, USER_ACTIONS));
            case 1 -> hijackScript(generateRule(USER_TESTS, USER_ACTIONS));
            case 2, 3, 4, 5, 6, 7, 8, 9, 10, 11 ->
                deliverEmail(
                        "m" + emailCount++,
                        insertDigit("X-Score: #"),
                        insertDigit("From: a@d#.example"),
                        insertDigit("Message-ID: <#@example.org>"),
                        random.nextInt(8) == 0 ? "Cc: " + Requests.ADDRESS : "To: " + Requests.ADDRESS);
            default ->
                applyClientVerb(generateClientVerb().setClientAddress(random.nextInt(5) == 0 ? HIJACKER : "192.0.2.1"));
        }
    }

    /** A transfer is refused if it names a message that a cutover has removed. */
    private void applyClientVerb(MailboxRequest.Builder request) {
        try {
            call(request);
        } catch (CompletionException e) {
            assertThat(e.getCause()).isInstanceOf(RefusedException.class).hasMessage("a message no longer exists");
        }
    }

    private MailboxRequest.Builder generateClientVerb() {
        long folderId = getFolderId(pickElement(FOLDERS));
        int firstUid = random.nextInt(1, 2 + emailCount / 3);
        UidSet uids = UidSet.ofRange(firstUid, firstUid + random.nextInt(3));
        Selection.Builder selection = Requests.select(folderId, uids);
        return switch (random.nextInt(7)) {
            case 0 -> Requests.fetch(folderId, uids, ShownLevel.SHOWN_LEVEL_BODY);
            case 1, 2 -> Requests.addFlags(selection, pickElement(List.of("\\Seen", "\\Deleted", "\\Flagged")));
            case 3 ->
                Requests.move(
                        Requests.select(folderId, UidSet.ofRange(firstUid, Integer.MAX_VALUE)), pickElement(FOLDERS));
            case 4 -> Requests.copy(selection, pickElement(FOLDERS));
            case 5 -> Requests.append(pickElement(FOLDERS), "m" + random.nextInt(10));
            default -> Requests.expunge(Requests.select(folderId, UidSet.ALL));
        };
    }

    private String generateRule(List<String> tests, List<String> actions) {
        return "if " + insertDigit(pickElement(tests)) + " { " + insertDigit(pickElement(actions)) + " }";
    }

    private String insertDigit(String template) {
        return template.replace("#", Integer.toString(random.nextInt(6)));
    }

    private String pickElement(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
