package org.mailrewind.bench.load;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.mailrewind.bench.expected.Certainty;
import org.mailrewind.bench.expected.ClientView;
import org.mailrewind.bench.expected.ClientView.Entry;
import org.mailrewind.bench.expected.ExpectedMailbox;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.expected.MessageState;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.session.MailboxSession;
import org.mailrewind.bench.session.MailboxSession.BodyResult;
import org.mailrewind.bench.session.MailboxSession.Listed;

/**
 * A person at one mail client: lists new mail, reads, flags, moves and deletes it, and looks into Junk. In the realistic
 * incident, users also write mail and keep a project folder, and some have a client without MOVE. Every acknowledged verb goes into the mailbox's record. Not thread-safe, but several users may share a mailbox.
 */
final class User {
    private static final int LISTING_PAGE_UIDS = 100;
    private static final int RECENT_MESSAGE_COUNT = 32;

    private final MailboxRecord mailbox;
    private final ExpectedMailbox expected;
    private final ClientView view;
    private final MailboxSession session;
    private final EmailGenerator emails;
    private final RandomGenerator random;
    private final boolean realistic;
    private final boolean movesByCopy;

    /** The folders in which a listing would find nothing new. */
    private final Set<Folder> listedFolders = EnumSet.noneOf(Folder.class);

    private long verbCount;

    User(MailboxRecord mailbox, MailboxSession session, EmailGenerator emails, RandomGenerator random) {
        this.mailbox = mailbox;
        this.expected = mailbox.expected();
        this.view = mailbox.view();
        this.session = session;
        this.emails = emails;
        this.random = random;
        realistic = emails.getIncident().variant().realistic();
        movesByCopy = realistic && mailbox.index() % 3 == 0;
    }

    /** Returns the number of verbs that this user's actions have logged. */
    long getVerbCount() {
        return verbCount;
    }

    /** Tells the user that the folder may have new mail. Each folder is otherwise listed once. */
    void announceMail(Folder folder) {
        listedFolders.remove(folder);
    }

    /** Does what a client does without its user: asks for news, which logs no verb. */
    void poll() throws IOException {
        session.poll(random.nextInt(4) == 0 ? Folder.JUNK : Folder.INBOX);
    }

    /** Performs one action, which is a few commands. Returns false if there was nothing to act on. */
    boolean act() throws IOException {
        long previousVerbCount = verbCount;
        int percentile = random.nextInt(100);
        if (realistic && percentile < 5) {
            if (percentile == 0) {
                reorganizeFolders();
            } else {
                writeEmail();
            }
            return verbCount > previousVerbCount;
        }
        int recentCount = realistic && percentile < 10 ? Integer.MAX_VALUE : RECENT_MESSAGE_COUNT;
        Entry entry = percentile < 84 ? view.claimRecent(recentCount, random) : null;
        if (entry != null) {
            actOn(entry);
        } else if (view.tryClaimListing()) {
            if (percentile >= 97) {
                visitJunk();
            } else {
                listNewMail(percentile >= 94 ? Folder.ARCHIVE : Folder.INBOX);
            }
            view.releaseListing();
        }
        return verbCount > previousVerbCount;
    }

    private void actOn(Entry entry) throws IOException {
        MessageState state = expected.getState(entry.index());
        int percentile = random.nextInt(100);
        if (percentile < (state.bodyShown() ? 10 : 70)) {
            read(entry);
        } else if (random.nextInt(100) < 70) {
            changeFlag(entry, state);
        } else if (entry.folder() == Folder.INBOX && random.nextBoolean()) {
            archive(entry);
        } else if (random.nextBoolean()) {
            move(entry, Folder.TRASH);
        } else {
            delete(entry.folder(), List.of(entry));
        }
    }

    private void reorganizeFolders() throws IOException {
        if (view.tryClaimListing()) {
            verbCount += new ProjectFolder(expected, view, session).reorganize(random);
            view.releaseListing();
        }
    }

    /** Appends an email to Sent. A third of them were saved as a draft first. */
    private void writeEmail() throws IOException {
        Entry draft = random.nextInt(3) == 0 ? append(MailKind.DRAFT, Folder.DRAFTS) : null;
        append(MailKind.SENT, Folder.SENT);
        if (draft != null) {
            delete(Folder.DRAFTS, List.of(draft));
        }
    }

    private Entry append(MailKind kind, Folder folder) throws IOException {
        int index = expected.addMessage(kind);
        int uid = session.append(
                folder, emails.generate(mailbox.index(), index, kind).content());
        expected.apply(index, state -> state.addFlag(folder, Flag.SEEN));
        verbCount++;
        return new Entry(index, folder, uid);
    }

    private void archive(Entry entry) throws IOException {
        if (!realistic || random.nextBoolean() || !view.tryClaimListing()) {
            move(entry, Folder.ARCHIVE);
            return;
        }
        move(entry, expected.getProjectName() == null ? Folder.ARCHIVE : Folder.PROJECT);
        view.releaseListing();
    }

    private void listNewMail(Folder folder) throws IOException {
        if (!listedFolders.add(folder)) {
            return;
        }
        int firstUid = view.getNextUid(folder);
        boolean showedNewMail = false;
        for (Listed listed : session.list(folder, firstUid, firstUid + LISTING_PAGE_UIDS - 1)) {
            view.setNextUid(folder, Math.max(view.getNextUid(folder), listed.uid() + 1));
            int index = listed.key() >= 0 ? expected.findKey(listed.key()) : expected.findEmailId(listed.emailId());
            // Fetching a listed message again changes no timeline, and another session may have claimed it.
            if (!listed.notice() && index >= 0 && !view.isListed(index)) {
                expected.observeEmailId(index, listed.emailId());
                recordFetch(index, folder, false);
                view.add(new Entry(index, folder, listed.uid()));
                showedNewMail = true;
            }
        }
        verbCount += showedNewMail ? 1 : 0;
        if (view.getNextUid(folder) == firstUid + LISTING_PAGE_UIDS) {
            announceMail(folder);
        }
    }

    private void visitJunk() throws IOException {
        listNewMail(Folder.JUNK);
        int percentile = random.nextInt(100);
        if (percentile < 40) {
            for (Entry entry : view.claimJunk(1)) {
                if (percentile < 25) {
                    read(entry);
                } else {
                    move(entry, Folder.INBOX);
                }
            }
        }
        if (random.nextInt(100) < 25) {
            List<Entry> junk = view.claimJunk(LISTING_PAGE_UIDS);
            if (!junk.isEmpty()) {
                delete(Folder.JUNK, junk);
                junk.forEach(entry -> view.markUnlisted(entry.index()));
            }
        }
    }

    private void read(Entry entry) throws IOException {
        int index = entry.index();
        BodyResult result = session.readBody(
                entry.folder(),
                entry.uid(),
                () -> emails.generate(mailbox.index(), expected.getKey(index), expected.getKind(index))
                        .content());
        if (result == BodyResult.MISSING) {
            // A cutover has moved it. The next verification finds it again.
            return;
        } else if (result == BodyResult.DAMAGED) {
            expected.reportViolation("message " + index + " does not end with the bytes that were delivered");
        }
        verbCount += expected.getState(index).bodyShown() ? 0 : 1;
        recordFetch(index, entry.folder(), true);
        storeFlag(entry, Flag.SEEN, true);
    }

    private void recordFetch(int index, Folder folder, boolean body) {
        if (!expected.narrow(index, placement -> placement.folder() == folder)) {
            expected.reportViolation("a fetch in " + folder + " returned " + expected.describe(index));
        }
        expected.apply(index, state -> state.fetch(body));
    }

    private void changeFlag(Entry entry, MessageState state) throws IOException {
        Flag flag = switch (random.nextInt(4)) {
            case 0 -> Flag.SEEN;
            case 1 -> Flag.ANSWERED;
            default -> Flag.FLAGGED;
        };
        storeFlag(entry, flag, flag == Flag.ANSWERED || (state.getLive().flags() & flag.getBit()) == 0);
    }

    private void storeFlag(Entry entry, Flag flag, boolean add) throws IOException {
        if (add && flag == Flag.SEEN) {
            Certainty bodyFetched = session.markSeen(entry.folder(), entry.uid());
            expected.markSeen(entry.index(), entry.folder(), bodyFetched);
        } else {
            session.storeFlag(entry.folder(), new int[] {entry.uid()}, flag, add);
            expected.apply(
                    entry.index(),
                    state -> add ? state.addFlag(entry.folder(), flag) : state.removeFlag(entry.folder(), flag));
        }
        verbCount++;
        view.add(entry);
    }

    private void move(Entry entry, Folder destination) throws IOException {
        String name = expected.getFolderName(destination);
        int uid = movesByCopy ? copyAndDelete(entry, name) : session.move(entry.folder(), entry.uid(), name);
        if (movesByCopy) {
            expected.moveByCopy(entry.index(), entry.folder(), destination);
        } else {
            expected.apply(entry.index(), state -> state.move(entry.folder(), destination));
        }
        verbCount += movesByCopy ? 3 : 1;
        if (uid != 0) {
            view.add(new Entry(entry.index(), destination, uid));
        }
    }

    /**
     * Returns the UID of the copy. These three verbs leave one message, wherever a cutover falls among them, unless it
     * moves the source to an ordinary folder and the copy is in Junk or Trash. No user copies from Junk to those.
     */
    private int copyAndDelete(Entry entry, String destination) throws IOException {
        int copyUid = session.copy(entry.folder(), entry.uid(), destination);
        int[] uids = {entry.uid()};
        session.storeFlag(entry.folder(), uids, Flag.DELETED, true);
        session.expunge(entry.folder(), uids);
        return copyUid;
    }

    private void delete(Folder folder, List<Entry> entries) throws IOException {
        int[] uids = entries.stream().mapToInt(Entry::uid).toArray();
        session.storeFlag(folder, uids, Flag.DELETED, true);
        entries.forEach(entry -> expected.apply(entry.index(), state -> state.addFlag(folder, Flag.DELETED)));
        session.expunge(folder, uids);
        entries.forEach(entry -> expected.expunge(entry.index(), view::markUnlisted));
        verbCount += 2;
    }
}
