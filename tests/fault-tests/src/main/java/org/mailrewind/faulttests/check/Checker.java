package org.mailrewind.faulttests.check;

import java.util.List;
import java.util.function.Consumer;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Timelines;

/** A pure function of one mailbox's record. It reports only what no allowed execution can explain. */
public interface Checker {
    /** The checkers whose results do not depend on the speed of the machine. */
    List<Checker> SAFETY = List.of(
            new MessageStateChecker(),
            new ResponseOrderChecker(),
            new FolderChecker(),
            new SearchChecker(),
            new SettingChecker(),
            new IdentityChecker(),
            new UidChecker(),
            new NoticeChecker(),
            new FollowUpChecker(),
            new BounceChecker());

    /** The checkers of a restored cluster, which has other UIDs. */
    List<Checker> CONTENTS =
            List.of(new MessageStateChecker(), new FolderChecker(), new IdentityChecker(), new NoticeChecker());

    Checker IDENTITY = new IdentityChecker();

    /** The checkers that do not depend on the timelines' filters and undos. */
    List<Checker> IDENTIFIERS = List.of(IDENTITY, new UidChecker(), new BounceChecker());

    void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations);
}
