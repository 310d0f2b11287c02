package org.mailrewind.bench.load;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.mailrewind.bench.expected.ClientView;
import org.mailrewind.bench.expected.ClientView.Entry;
import org.mailrewind.bench.expected.ExpectedMailbox;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.report.Verification;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.MailboxSession;
import org.mailrewind.bench.session.MailboxSession.Listed;

/**
 * Compares mailboxes with the record while no traffic runs: each message's existence, folder, flags and EMAILID, the
 * absence of duplicates and unknown messages, and the number of undo notices. It also refreshes the clients' views.
 */
public final class Verifier {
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
            Workers.runEach(mailboxes.size(), concurrency, slot -> verifyMailbox(mailboxes.get(slot)));
        }
        List<String> violations = mailboxes.stream()
                .filter(mailbox -> mailbox.expected().getViolation() != null)
                .map(mailbox -> incident.getAddress(mailbox.index()) + ": "
                        + mailbox.expected().getViolation())
                .toList();
        return new Verification(mailboxes.size(), messageCount.sum(), violations.size(), violations);
    }

    private void verifyMailbox(MailboxRecord mailbox) throws IOException {
        String address = incident.getAddress(mailbox.index());
        try (MailboxSession session = service.openMailbox(address, new CommandRunner(recorder))) {
            new MailboxCheck(mailbox).run(session);
        }
        mailboxCount.increment();
    }

    private final class MailboxCheck {
        private final ExpectedMailbox expected;
        private final ClientView view;
        private final Long2IntMap indexByEmailId;

        /** The messages found so far, by index. */
        private final Entry[] found;

        private int noticeCount;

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
            for (Folder folder : Folder.EXISTING) {
                checkFolder(session, folder);
            }
            expected.observeNoticeCount(noticeCount);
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

        private void checkFolder(MailboxSession session, Folder folder) throws IOException {
            int previousNextUid = view.getNextUid(folder);
            int firstUnlistedUid = Integer.MAX_VALUE;
            int lastUid = previousNextUid - 1;
            for (Listed listed : session.inspect(folder, indexByEmailId::containsKey)) {
                lastUid = Math.max(lastUid, listed.uid());
                int index = listed.index() >= 0 ? listed.index() : indexByEmailId.getOrDefault(listed.emailId(), -1);
                if (listed.notice() && folder == Folder.INBOX) {
                    noticeCount++;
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
