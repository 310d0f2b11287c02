package org.mailrewind.faulttests.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.faulttests.history.AttributeChange;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/** The email is delivered at 10, and each repair's range begins at 0. */
class AttributeCheckerTest {
    private static final String SUBJECT = "delivered1";
    private static final Interval SINCE = new Interval(0, 1);

    private final MailboxHistory mailbox = new MailboxHistory("ann@example.com");
    private final List<AttributeChange> changes = new ArrayList<>();

    @BeforeEach
    void addDelivery() {
        Write delivery = new Write(Write.Verb.CREATE, "", new Interval(10, 11), Outcome.ACKNOWLEDGED, "250");
        mailbox.addEmail(SUBJECT, EmailKind.MISFILED, 0, delivery);
    }

    @Test
    void repairMustNotRemoveAnOverlappingOne() {
        changes.add(AttributeChange.createWrite("intruder", 1, new Interval(12, 13), Set.of(SUBJECT)));
        changes.add(AttributeChange.createWrite("intruder", 0, new Interval(20, 40), null));
        changes.add(AttributeChange.createRepair(AttributeChange.SITE_FILTER, 1, new Interval(20, 40), SINCE));
        addListing("INBOX", 25, "site1", "user0", "intruder");
        addListing("INBOX", 50, "site1", "user0");
        assertThat(countViolations()).isZero();
        addListing("INBOX", 60, "site1", "user0", "intruder");
        assertThat(countViolations()).isOne();
    }

    @Test
    void shownCutoverMustNotRegressDuringItsCommit() {
        changes.add(AttributeChange.createRepair(AttributeChange.SITE_FILTER, 1, new Interval(20, 40), SINCE));
        addListing("INBOX", 22, "site0", "user0");
        addListing("INBOX", 25, "site1", "user0");
        assertThat(countViolations()).isZero();
        addListing("INBOX", 30, "site0", "user0");
        assertThat(countViolations()).isOne();
    }

    @Test
    void revertedRepairMustDisappear() {
        changes.add(AttributeChange.createRepair(AttributeChange.SITE_FILTER, 1, new Interval(20, 21), SINCE)
                .withRevert(new Interval(30, 40)));
        addListing("INBOX", 32, "site1", "user0");
        addListing("INBOX", 35, "site0", "user0");
        assertThat(countViolations()).isZero();
        addListing("INBOX", 38, "site1", "user0");
        assertThat(countViolations()).isOne();
    }

    @Test
    void replayMustUseTheScriptOfTheDelivery() {
        changes.add(AttributeChange.createWrite(AttributeChange.ACTIVE_SCRIPT, 1, new Interval(5, 6), null));
        changes.add(AttributeChange.createWrite(AttributeChange.ACTIVE_SCRIPT, 3, new Interval(15, 16), null));
        addListing("Archive", 20, "site0", "user1");
        assertThat(countViolations()).isZero();
        addListing("Archive", 30, "site0", "user3");
        assertThat(countViolations()).isOne();
    }

    @Test
    void emailMustBeInTheFolderOfItsScript() {
        mailbox.listings().add(new Listing("Archive", "frontend1", new Interval(20, 21), 1, 0, false, List.of()));
        assertThat(countViolations()).isZero();
        mailbox.listings().add(new Listing("INBOX", "frontend1", new Interval(20, 21), 1, 0, false, List.of()));
        assertThat(countViolations()).isOne();
    }

    private void addListing(String folder, long startNanos, String... flags) {
        List<Listing.Message> messages = List.of(new Listing.Message(1, "M1", SUBJECT, Set.of(flags), null, null));
        mailbox.listings()
                .add(new Listing(folder, "frontend1", new Interval(startNanos, startNanos + 1), 1, 0, false, messages));
    }

    private int countViolations() {
        List<Violation> violations = new ArrayList<>();
        new AttributeChecker(mailbox, changes, violations::add).checkListings();
        return violations.size();
    }
}
