package org.mailrewind.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.mailrewind.bench.expected.ClientView;
import org.mailrewind.bench.expected.ClientView.Entry;
import org.mailrewind.bench.expected.ExpectedMailbox;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.report.Interval;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.report.MailboxReads;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.report.Verification;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.MailboxSession;
import org.mailrewind.bench.session.MailboxSession.BodyResult;
import org.mailrewind.bench.session.MailboxSession.FolderNames;
import org.mailrewind.bench.session.MailboxSession.Listed;

/**
 * Compares mailboxes with the record while no traffic runs: each message's existence, folder, flags and EMAILID, the
 * absence of duplicates and unknown messages, the number of undo notices, and in the realistic incident the folders and subscriptions. It also refreshes the clients' views.
 */
public final class Verifier {
    private static final String MULTIPART_END = "--\r\n";

    private final MailService service;
    private final Incident incident;
    private final int concurrency;
    private final LatencyRecorder recorder = LatencyRecorder.createForFailures();
    private final LongAdder mailboxCount = new LongAdder();
    private final LongAdder messageCount = new LongAdder();

    public Verifier(MailService service, Incident incident, int concurrency) {
        this.service = service;
        this.incident = incident;
        this.concurrency = concurrency;
    }

    /** Checks every mailbox. One in which traffic has seen a violation counts as wrong too. */
    public Verification verify(List<MailboxRecord> mailboxes, Progress progress) throws IOException {
        try (var _ = progress.startStep("mailboxes", mailboxCount::sum, mailboxes.size())) {
            Workers.runEach(mailboxes.size(), concurrency, slot -> verifyMailbox(mailboxes.get(slot), false));
        }
        List<String> violations = mailboxes.stream()
                .filter(mailbox -> mailbox.expected().getViolation() != null)
                .map(mailbox -> incident.getAddress(mailbox.index()) + ": "
                        + mailbox.expected().getViolation())
                .toList();
        return new Verification(mailboxes.size(), messageCount.sum(), violations.size(), violations);
    }

    /** Checks mailboxes and downloads their notices. Each mailbox is one sample; {@link #verify} reports violations. */
    public MailboxReads measureReads(List<MailboxRecord> mailboxes) throws IOException {
        LatencyRecorder reads = LatencyRecorder.create();
        long startNanos = System.nanoTime();
        Workers.runEach(mailboxes.size(), concurrency, slot -> {
            long mailboxStartNanos = System.nanoTime();
            verifyMailbox(mailboxes.get(slot), true);
            reads.recordCommand(LatencyRecorder.CommandType.READ, mailboxStartNanos, System.nanoTime());
        });
        return new MailboxReads(
                (System.nanoTime() - startNanos) / 1e9,
                Interval.sum(reads.getIntervals().values()));
    }

    private void verifyMailbox(MailboxRecord mailbox, boolean readsNotices) throws IOException {
        String address = incident.getAddress(mailbox.index());
        try (MailboxSession session = service.openMailbox(address, new CommandRunner(recorder))) {
            MailboxCheck check = new MailboxCheck(mailbox);
            check.run(session);
            if (readsNotices) {
                check.readNotices(session);
            }
        }
        mailboxCount.increment();
    }

    private final class MailboxCheck {
        private final ExpectedMailbox expected;
        private final ClientView view;
        private final Long2IntMap indexByEmailId;

        /** The messages found so far, by index. */
        private final Entry[] found;

        private final List<Integer> noticeUids = new ArrayList<>();

        MailboxCheck(MailboxRecord mailbox) {
            expected = mailbox.expected();
            view = mailbox.view();
            found = new Entry[expected.getMessageCount()];
            indexByEmailId = new Long2IntOpenHashMap(found.length);
            for (int index = 0; index < found.length; index++) {
                indexByEmailId.put(expected.getEmailId(index), index);
            }
            indexByEmailId.remove(0);
        }

        void run(MailboxSession session) throws IOException {
            for (Folder folder : incident.variant().realistic() ? checkFolderNames(session) : Folder.EXISTING) {
                checkFolder(session, folder);
            }
            expected.observeNoticeCount(noticeUids.size());
            view.clearEntries();
            for (int index = 0; index < found.length; index++) {
                if (found[index] == null) {
                    checkPlacement(index, Folder.NONE, 0);
                } else if (session.showsInspectedMessages()) {
                    expected.apply(index, state -> state.fetch(false));
                    view.add(found[index]);
                } else if (view.isListed(index)) {
                    view.add(found[index]);
                }
            }
        }

        void readNotices(MailboxSession session) throws IOException {
            for (int uid : noticeUids) {
                BodyResult result = session.readBody(Folder.INBOX, uid, () -> US_ASCII.encode(MULTIPART_END));
                if (result != BodyResult.INTACT) {
                    expected.reportViolation("the notice with UID " + uid + " is " + result);
                }
            }
        }

        /** Returns the expected folders that exist. */
        private List<Folder> checkFolderNames(MailboxSession session) throws IOException {
            List<Folder> folders = new ArrayList<>(Folder.PERMANENT);
            if (expected.getProjectName() != null) {
                folders.add(Folder.PROJECT);
            }
            Set<String> names = folders.stream().map(expected::getFolderName).collect(Collectors.toSet());
            FolderNames actual = session.listFolders();
            // Release 0.1.0 does not subscribe a new mailbox to its permanent folders.
            Set<String> userNames = new HashSet<>(names);
            Folder.PERMANENT.forEach(folder -> userNames.remove(folder.getImapName()));
            if (!actual.existing().equals(names) || !List.of(names, userNames).contains(actual.subscribed())) {
                expected.reportViolation("expected the subscribed folders " + names + ", found " + actual);
            }
            folders.removeIf(folder -> !actual.existing().contains(expected.getFolderName(folder)));
            return folders;
        }

        private void checkFolder(MailboxSession session, Folder folder) throws IOException {
            int previousNextUid = view.getNextUid(folder);
            int firstUnlistedUid = Integer.MAX_VALUE;
            int lastUid = previousNextUid - 1;
            for (Listed listed : session.inspect(expected.getFolderName(folder), indexByEmailId::containsKey)) {
                lastUid = Math.max(lastUid, listed.uid());
                int index = listed.key() >= 0
                        ? expected.findKey(listed.key())
                        : indexByEmailId.getOrDefault(listed.emailId(), -1);
                if (listed.notice() && folder == Folder.INBOX) {
                    noticeUids.add(listed.uid());
                } else if (index < 0 || index >= found.length) {
                    expected.reportViolation("UID " + listed.uid() + " in " + folder + " was never delivered");
                } else if (found[index] != null) {
                    expected.reportViolation("message " + index + " is in " + found[index].folder() + " and " + folder);
                } else {
                    found[index] = new Entry(index, folder, listed.uid());
                    expected.observeEmailId(index, listed.emailId());
                    checkPlacement(index, folder, listed.flags());
                    messageCount.increment();
                    if (!session.showsInspectedMessages() && !view.isListed(index) && listed.uid() >= previousNextUid) {
                        firstUnlistedUid = Math.min(firstUnlistedUid, listed.uid());
                    }
                }
            }
            view.setNextUid(folder, Math.min(firstUnlistedUid, lastUid + 1));
        }

        private void checkPlacement(int index, Folder folder, int flags) {
            if (!expected.narrow(index, placement -> placement.matches(folder, flags))) {
                expected.reportViolation(expected.describe(index) + ", found in " + folder + " with flags " + flags);
            }
        }
    }
}
