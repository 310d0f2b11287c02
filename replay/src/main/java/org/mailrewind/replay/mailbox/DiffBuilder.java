package org.mailrewind.replay.mailbox;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.replay.family.ChangeRecordBuilder;
import org.mailrewind.replay.family.ChangedVerdicts;
import org.mailrewind.replay.family.Families;
import org.mailrewind.replay.family.FamilyResult;
import org.mailrewind.replay.plan.Planner;

/** Collects the change records of a mailbox's families. */
final class DiffBuilder {
    private final Planner planner;
    private final Families families;

    /** For each listed message whose id does not begin with its email's id. */
    private Long2LongMap emailIdsByCopy = Long2LongMaps.EMPTY_MAP;

    DiffBuilder(Planner planner, Families families) {
        this.planner = planner;
        this.families = families;
    }

    /** Returns the ids of the messages that have a change record, reported or hidden, in ascending order. */
    long[] listChangedIds() {
        LongList ids = new LongArrayList();
        ChangeRecordBuilder records = createRecordBuilder();
        families.getMemoized().addChangedIds(ids);
        families.visitExpandedResults(result -> result.visitMessages(message -> {
            if (records.hasRecord(result, message.id())) {
                ids.add(message.id().value());
                addMessage(message.id().value(), message.emailId().value());
            }
        }));
        long[] sorted = ids.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    /** Lets {@link #buildChanges} find a message that {@link #listChangedIds} has not listed. */
    void addMessage(long messageId, long emailId) {
        if (new MessageId(messageId).getPosition() != emailId) {
            emailIdsByCopy = makeMutable(emailIdsByCopy);
            emailIdsByCopy.put(messageId, emailId);
        }
    }

    /** Returns a diff with only {@code deleted} and the change records of {@code messageIds}. */
    MailboxDiff buildChanges(long[] messageIds) {
        MailboxDiff.Builder diff =
                MailboxDiff.newBuilder().setDeleted(planner.getNewPlan().isDeleted());
        ChangeRecordBuilder records = createRecordBuilder();
        for (long messageId : messageIds) {
            MessageId id = new MessageId(messageId);
            FamilyResult result = families.getMemoized().tryAddRecord(id, diff)
                    ? null
                    : families.findResult(emailIdsByCopy.getOrDefault(messageId, id.getPosition()));
            if (result != null) {
                records.addRecord(result, id, diff);
            }
        }
        return diff.build();
    }

    /** See {@link MailboxReplay#listUnchangedEmails}. */
    List<UnchangedEmail> listUnchangedEmails() {
        ChangeRecordBuilder records = createRecordBuilder();
        List<UnchangedEmail> emails = new ArrayList<>();
        families.getMemoized().addUnchangedEmails(emails);
        for (ChangedVerdicts.Entry entry : families.getChangedVerdicts().getEntries()) {
            UnchangedEmail email = records.describeIfUnchanged(
                    entry,
                    Objects.requireNonNull(
                            families.findResult(entry.getEmailId().value())));
            if (email != null) {
                emails.add(email);
            }
        }
        emails.sort(Comparator.comparing(UnchangedEmail::emailId));
        return emails;
    }

    private ChangeRecordBuilder createRecordBuilder() {
        return new ChangeRecordBuilder(
                families.getReasons(),
                planner.getLiveLayout().isDeleted(),
                planner.getNewPlan().isDeleted());
    }
}
