package org.mailrewind.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.FamilyVerb;

/** Finds the live messages of families for one command. Unless a method says otherwise, its work is bounded, so it can miss a message. */
public final class FamilyFinder {
    /** A scan of this many message rows occupies the apply thread for about 0.1 s. */
    public static final int MAX_SCANNED_ROW_COUNT = 200_000;

    /** Bounds the history rows that the apply thread reads for one command. */
    private static final int MAX_SOURCE_COUNT = 16_384;

    private final StoredMailbox mailbox;
    private final Map<EmailId, EmailId> rootIdsByEmail = new HashMap<>();
    private final Map<EmailId, ByteString> digestsByEmail = new HashMap<>();

    public FamilyFinder(StoredMailbox mailbox) {
        this.mailbox = mailbox;
    }

    /** Returns {@code member} and the other messages that share its guard. */
    public List<StoredMessage> listGuardedFamily(StoredMessage member) {
        if (member.getFamilyId() == 0) {
            return List.of(member);
        }
        return Stream.concat(
                        Stream.of(member),
                        mailbox.listFamilyMessageIds(member.getFamilyId()).stream()
                                .filter(id -> !id.equals(member.id()))
                                .map(mailbox.messages::find)
                                .filter(Objects::nonNull))
                .toList();
    }

    /** Maps the email of each of {@code members}, which need no guard, to the messages with its bytes and those that share their guards. */
    public Map<EmailId, List<StoredMessage>> findFamilies(Collection<StoredMessage> members) {
        return findFamilies(members, false);
    }

    /** With {@code followsSources}, a family includes the emails that the sources of retained Appends link, and needs no Message-ID. */
    public Map<EmailId, List<StoredMessage>> findFamilies(Collection<StoredMessage> members, boolean followsSources) {
        return findFamilies(
                members.stream().map(StoredMessage::emailId).toList(),
                followsSources,
                search -> search.findMessages(members, MAX_SCANNED_ROW_COUNT));
    }

    /**
     * Returns a live message of the email that satisfies {@code predicate}, or null. It tries the first one before any scan, and
     * scans the smallest folders first, so that one large folder cannot use up {@code maxScannedRowCount}.
     */
    public @Nullable StoredMessage findMessage(
            EmailId id, Predicate<StoredMessage> predicate, long maxScannedRowCount) {
        StoredMessage first = mailbox.messages.find(MessageId.of(id.value(), 0));
        if (first != null && predicate.test(first)) {
            return first;
        }
        List<StoredMessage> matches = new ArrayList<>(1);
        new EmailMessageSearch(mailbox, Set.of(id), Comparator.comparingLong(Folder::getMessageCount))
                .visitMessages(List.of(), maxScannedRowCount, message -> {
                    if (matches.isEmpty() && predicate.test(message)) {
                        matches.add(message);
                    }
                });
        return matches.isEmpty() ? null : matches.getFirst();
    }

    /** Returns the verb that created the email, or null if it has left the retained history. */
    public @Nullable Verb findCreatingVerb(EmailId id) {
        HistoryRecord record = id.value() > mailbox.getHorizon().position()
                ? mailbox.getHistory().findOutline(id.value())
                : null;
        return record == null ? null : record.getVerb();
    }

    /** Returns the email of the source of the retained Append that created {@code id}, or null. */
    public @Nullable EmailId findSourceId(EmailId id) {
        Verb verb = findCreatingVerb(id);
        return verb != null && verb.hasAppend() && FamilyVerb.hasSource(verb)
                ? new EmailId(verb.getMessages(0).getEmailId())
                : null;
    }

    /** Returns the last email in the chain of sources from {@code id}, which ends early after {@link #MAX_SOURCE_COUNT} reads. */
    private EmailId findRootId(EmailId id) {
        List<EmailId> chain = new ArrayList<>();
        EmailId next = id;
        while (next != null && !rootIdsByEmail.containsKey(next)) {
            chain.add(next);
            next = rootIdsByEmail.size() + chain.size() > MAX_SOURCE_COUNT ? null : findSourceId(next);
        }
        EmailId rootId = next == null ? chain.getLast() : Objects.requireNonNull(rootIdsByEmail.get(next));
        chain.forEach(member -> rootIdsByEmail.put(member, rootId));
        return rootId;
    }

    /** Returns an upper bound of the bytes that a search for the equals of the email hashes. */
    public long countHashedBytes(EmailId emailId) {
        long otherCount = listCandidateIds(emailId, false).stream()
                .filter(id -> !id.equals(emailId) && getBodySizeBytes(id) == getBodySizeBytes(emailId))
                .count();
        return otherCount == 0
                ? 0
                : (1 + otherCount) * mailbox.emails.get(emailId).sizeBytes();
    }

    /** Like {@link #findFamilies(Collection)}, for stored emails that need not have a message. */
    public Map<EmailId, List<StoredMessage>> findEmailFamilies(Collection<EmailId> ids) {
        return findFamilies(ids, false, search -> search.findMessages(List.of(), MAX_SCANNED_ROW_COUNT));
    }

    /**
     * Like {@link #findEmailFamilies}, but it can scan the whole mailbox, so it must not run on the apply thread.
     *
     * @param listener receives each message that the search retains
     */
    public Map<EmailId, List<StoredMessage>> findCompleteFamilies(
            Collection<EmailId> ids, Consumer<StoredMessage> listener) {
        return findFamilies(ids, false, search -> {
            List<StoredMessage> messages = new ArrayList<>();
            search.visitMessages(List.of(), Long.MAX_VALUE, listener.andThen(messages::add));
            return messages;
        });
    }

    private Map<EmailId, List<StoredMessage>> findFamilies(
            Collection<EmailId> ids,
            boolean followsSources,
            Function<EmailMessageSearch, List<StoredMessage>> runSearch) {
        Map<EmailId, Set<EmailId>> equalIdsByEmail = new HashMap<>();
        ids.forEach(id -> equalIdsByEmail.computeIfAbsent(id, _ -> listRelatedEmailIds(id, followsSources)));
        Set<EmailId> emailIds =
                equalIdsByEmail.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        Map<EmailId, List<StoredMessage>> messagesByEmail =
                runSearch.apply(new EmailMessageSearch(mailbox, emailIds)).stream()
                        .collect(Collectors.groupingBy(StoredMessage::emailId));
        Map<EmailId, List<StoredMessage>> families = new HashMap<>();
        equalIdsByEmail.forEach((emailId, equalIds) -> {
            Map<MessageId, StoredMessage> family = new TreeMap<>();
            for (EmailId equalId : equalIds) {
                for (StoredMessage message : messagesByEmail.getOrDefault(equalId, List.of())) {
                    if (!family.containsKey(message.id())) {
                        listGuardedFamily(message).forEach(member -> family.put(member.id(), member));
                    }
                }
            }
            families.put(emailId, List.copyOf(family.values()));
        });
        return families;
    }

    /** Returns a guarded message with the bytes of the stored email {@code emailId}, or null. */
    public @Nullable StoredMessage findGuardedEqual(EmailId emailId) {
        for (EmailId candidateId : listCandidateIds(emailId, true)) {
            StoredEmail.Usage usage = mailbox.emails.get(candidateId).usage();
            // The family id is one of the family's emails, and they have one Message-ID or equal bytes, so no family is
            // left out.
            List<MessageId> memberIds = usage.messageCount() == 1
                    ? List.of(new MessageId(usage.messageIdXor()))
                    : mailbox.listFamilyMessageIds(candidateId.value());
            StoredMessage first = memberIds.isEmpty() ? null : mailbox.messages.find(memberIds.getFirst());
            if (first == null || first.guard() == null) {
                continue;
            }
            for (StoredMessage member : listGuardedFamily(first)) {
                if (haveEqualContent(member.emailId(), emailId)) {
                    return member;
                }
            }
        }
        return null;
    }

    private Set<EmailId> listRelatedEmailIds(EmailId emailId, boolean followsSources) {
        Set<EmailId> equalIds = new LinkedHashSet<>(List.of(emailId));
        listCandidateIds(emailId, followsSources).stream()
                .filter(id -> haveEqualContent(id, emailId)
                        || (followsSources && findRootId(id).equals(findRootId(emailId))))
                .forEach(equalIds::add);
        return equalIds;
    }

    private List<EmailId> listCandidateIds(EmailId emailId, boolean includesAnonymous) {
        long hash = mailbox.emails.get(emailId).messageIdHash();
        if (hash != 0) {
            return mailbox.emails.listEmailIds(hash);
        }
        return includesAnonymous ? mailbox.emails.listAnonymousEmailIds(getBodySizeBytes(emailId)) : List.of();
    }

    public boolean haveEqualContent(EmailId first, EmailId second) {
        return first.equals(second)
                || (getBodySizeBytes(first) == getBodySizeBytes(second)
                        && getDigest(first).equals(getDigest(second)));
    }

    private int getBodySizeBytes(EmailId id) {
        StoredEmail email = mailbox.emails.get(id);
        return email.sizeBytes() - email.headerSizeBytes();
    }

    /** Caches {@link EmailTable#computeContentDigest}. */
    public ByteString getDigest(EmailId id) {
        return digestsByEmail.computeIfAbsent(id, mailbox.emails::computeContentDigest);
    }
}
