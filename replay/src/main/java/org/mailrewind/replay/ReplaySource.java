package org.mailrewind.replay;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;

/** One consistent view of a live mailbox, with its history and its emails. */
public interface ReplaySource extends LiveMailboxView {
    /** What two emails with the same bytes have in common, and a store knows without reading those. */
    record ContentKey(long messageIdHash, int bodySizeBytes) {}

    /** Visits the records after {@code position} in order. An outline is valid during the call only. */
    void visitRecords(long position, Consumer<RecordOutline> visitor);

    /**
     * Like {@link #visitRecords}, but it may skip a verb that has a {@link RecordSummary}, is neither a delivery, a deletion nor
     * the last record, and names only emails that fail {@code isNeeded} at that point.
     */
    default void visitNeededRecords(long position, LongPredicate isNeeded, Consumer<RecordOutline> visitor) {
        visitRecords(position, visitor);
    }

    /** Visits the live messages of the emails, in any order. */
    void visitMessages(Set<EmailId> emailIds, Consumer<Message> visitor);

    /** Returns zero if the email is not stored. */
    long countLiveMessages(EmailId id);

    /** Returns the live messages whose guard has the nonzero {@code familyId}. */
    List<Message> listGuardedMessages(long familyId);

    /** Returns false if the mailbox has never been cut over. */
    boolean mayHaveGuards();

    boolean isDiscarded(EmailId id);

    /** Returns null if the email's bytes are not stored. */
    @Nullable
    ContentKey findContentKey(EmailId id);

    /** Returns zero if the email has no Message-ID, or is not stored. */
    default long findMessageIdHash(EmailId id) {
        ContentKey key = findContentKey(id);
        return key == null ? 0 : key.messageIdHash();
    }

    /** Returns a hash of each of the stored email's first {@code Received} fields, in order. */
    long[] listReceivedHashes(EmailId id);

    /** Returns the emails that have a live message and the nonzero {@code messageIdHash}. */
    List<EmailId> listLiveEmails(long messageIdHash);

    /** Returns the latest emails without a Message-ID that have a live message and this body size. It can scan the mailbox. */
    List<EmailId> listAnonymousEmails(int bodySizeBytes);

    /** Returns the email of the source of the Append that created {@code id}, or null without one in the retained history. */
    @Nullable
    EmailId findSourceId(EmailId id);

    /** Returns whether a Deliver in the retained history created the email. */
    boolean isDelivered(EmailId id);

    /** Returns a digest of the email's bytes, without the header fields that synchronizers add. */
    ByteString computeContentDigest(EmailId id);
}
