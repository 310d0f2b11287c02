package org.mailrewind.imap.search;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.imap.fetch.EmailReader;
import org.mailrewind.imap.session.FolderView;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.syntax.SequenceSet;
import org.mailrewind.model.Flags;

/** A SEARCH key (RFC 9051 section 6.4.4), as parsed. */
public sealed interface SearchKey {
    /** Matches if every operand does. */
    record And(List<SearchKey> operands) implements SearchKey {}

    /** Matches if either operand does. */
    record Or(SearchKey left, SearchKey right) implements SearchKey {}

    /** Matches if the operand does not. */
    record Not(SearchKey operand) implements SearchKey {}

    /** Matches the messages in a set of UIDs or of sequence numbers. */
    record InSet(SequenceSet set, boolean byUid) implements SearchKey {}

    /** Matches the messages that are recent in this session. */
    record Recent() implements SearchKey {}

    /** Matches the messages that have a system flag, given as its bit. */
    record HasFlag(int flag) implements SearchKey {}

    /** Tests a message, reading no more of its email than {@code scope}. */
    record Condition(ContentScope scope, Predicate<EmailReader> predicate) implements SearchKey {}

    /** Tests a message, reading only its header fields named {@code fieldName}. */
    record FieldCondition(String fieldName, Predicate<EmailReader> predicate) implements SearchKey {}

    /** Passes on the field name of each {@link FieldCondition} in this key. */
    default void visitFieldNames(Consumer<String> visitor) {
        switch (this) {
            case And and -> and.operands().forEach(key -> key.visitFieldNames(visitor));
            case Or or -> List.of(or.left(), or.right()).forEach(key -> key.visitFieldNames(visitor));
            case Not not -> not.operand().visitFieldNames(visitor);
            case FieldCondition condition -> visitor.accept(condition.fieldName());
            case Condition _, InSet _, Recent _, HasFlag _ -> {}
        }
    }

    /** Returns whether a set of sequence numbers in this key has {@code *}. */
    default boolean usesLastSequenceNumber() {
        return switch (this) {
            case And and -> and.operands().stream().anyMatch(SearchKey::usesLastSequenceNumber);
            case Or or -> or.left().usesLastSequenceNumber() || or.right().usesLastSequenceNumber();
            case Not not -> not.operand().usesLastSequenceNumber();
            case InSet inSet -> !inSet.byUid() && inSet.set().hasStar();
            case Condition _, FieldCondition _, Recent _, HasFlag _ -> false;
        };
    }

    /** Returns how much of each email the evaluation may read. */
    default ContentScope getScope() {
        return switch (this) {
            case And and -> getWidestScope(and.operands().stream());
            case Or or -> getWidestScope(Stream.of(or.left(), or.right()));
            case Not not -> not.operand().getScope();
            case Condition condition -> condition.scope();
            case FieldCondition _ -> ContentScope.CONTENT_SCOPE_HEADER;
            case InSet _, Recent _, HasFlag _ -> ContentScope.CONTENT_SCOPE_NONE;
        };
    }

    /** Returns the key's test, with sets resolved against {@code view} as it is now. */
    default Predicate<EmailReader> bind(FolderView view) {
        return bind(view, view.resolveForRead(SequenceSet.SAVED_RESULT, true));
    }

    /** All keys share {@code savedUids}, the value of {@code $}, whose size grows with the folder's. */
    private Predicate<EmailReader> bind(FolderView view, UidSet savedUids) {
        return switch (this) {
            case And and -> {
                List<Predicate<EmailReader>> tests = and.operands().stream()
                        .map(key -> key.bind(view, savedUids))
                        .toList();
                yield tests.size() == 1
                        ? tests.getFirst()
                        : email -> tests.stream().allMatch(test -> test.test(email));
            }
            case Or or -> or.left().bind(view, savedUids).or(or.right().bind(view, savedUids));
            case Not not -> not.operand().bind(view, savedUids).negate();
            case Condition condition ->
                email -> {
                    email.yieldIfDue();
                    return condition.predicate().test(email);
                };
            case FieldCondition condition ->
                email -> {
                    email.yieldIfDue();
                    return condition.predicate().test(email);
                };
            case HasFlag key -> email -> Flags.hasAny(email.getMessage().getFlags(), key.flag());
            case Recent _ -> email -> view.isRecent(SelectedFolder.getUid(email.getMessage()));
            case InSet inSet -> {
                UidSet uids = view.resolveForRead(inSet.set().withoutSavedResult(), inSet.byUid());
                yield email -> {
                    long uid = SelectedFolder.getUid(email.getMessage());
                    return uids.contains(uid) || (inSet.set().hasSavedResult() && savedUids.contains(uid));
                };
            }
        };
    }

    private static ContentScope getWidestScope(Stream<SearchKey> keys) {
        return keys.map(SearchKey::getScope).max(Comparator.naturalOrder()).orElse(ContentScope.CONTENT_SCOPE_NONE);
    }
}
