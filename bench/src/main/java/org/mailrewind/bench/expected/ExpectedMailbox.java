package org.mailrewind.bench.expected;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;

/**
 * What one mailbox must contain. Messages are numbered from 0 in the order of their deliveries. Thread-safe.
 *
 * <p>A client cannot know whether a verb came before or after the mailbox's cutover, and both orders are legal. A message
 * that is used during an undo therefore has a set of candidate states, which later observations narrow.
 */
public final class ExpectedMailbox implements Serializable {
    private static final long serialVersionUID = 4;

    private final IntArrayList states = new IntArrayList();
    private final IntArrayList kinds = new IntArrayList();
    private final LongArrayList emailIds = new LongArrayList();
    private final LongArrayList keys = new LongArrayList();

    /** Overrides {@link #states} for the messages that have several candidates. */
    private final Int2ObjectMap<int[]> candidates = new Int2ObjectOpenHashMap<>(0);

    private Filter activeFilter;
    private boolean undoOpen;
    private boolean usedDuringUndo;
    private int projectNameCount;
    private @Nullable String projectName;
    private int minNoticeCount;
    private int maxNoticeCount;
    private @Nullable String violation;

    public ExpectedMailbox(Filter activeFilter) {
        this.activeFilter = activeFilter;
    }

    /** Records a delivery or an append before it is sent, and returns the message's index, which is also its key. */
    public synchronized int addMessage(MailKind kind) {
        return addMessage(kind, index -> index);
    }

    /** Like {@link #addMessage(MailKind)}, with a function from the message's index to its {@link Email#key}. */
    public synchronized int addMessage(MailKind kind, IntToLongFunction keyFunction) {
        int index = states.size();
        MessageState state = MessageState.ofDelivery(kind, activeFilter);
        states.add(state.pack());
        kinds.add(kind.getCode());
        emailIds.add(0);
        keys.add(keyFunction.applyAsLong(index));
        if (undoOpen) {
            // A shard activates the repair's filter before it cuts its mailboxes over.
            usedDuringUndo = true;
            setCandidates(index, Stream.of(state, MessageState.ofDelivery(kind, activeFilter.getOpposite())));
        }
        return index;
    }

    public synchronized int getMessageCount() {
        return states.size();
    }

    public synchronized long countMessages(Folder folder) {
        return states.intStream()
                .filter(bits -> MessageState.unpack(bits).getLive().folder() == folder)
                .count();
    }

    public synchronized MailKind getKind(int index) {
        return MailKind.ofCode(kinds.getInt(index));
    }

    /** Returns the message's state; if it has several candidates, any one of them. */
    public synchronized MessageState getState(int index) {
        return MessageState.unpack(states.getInt(index));
    }

    /** Returns the message's EMAILID, or 0 if no response has carried it. */
    public synchronized long getEmailId(int index) {
        return emailIds.getLong(index);
    }

    /** Returns the index of a recently delivered message, or -1. The cost follows the number of later deliveries. */
    public synchronized int findEmailId(long emailId) {
        return emailIds.lastIndexOf(emailId);
    }

    public synchronized long getKey(int index) {
        return keys.getLong(index);
    }

    /** Returns the index of the message with this {@link Email#key}, or -1. */
    public synchronized int findKey(long key) {
        if (Email.isSharedKey(key)) {
            return keys.lastIndexOf(key);
        }
        return key < keys.size() && keys.getLong((int) key) == key ? (int) key : -1;
    }

    /** Returns the name of {@link Folder#PROJECT}, or null while it does not exist. */
    public synchronized @Nullable String getProjectName() {
        return projectName;
    }

    /** Returns the present name of a folder that exists. */
    public synchronized String getFolderName(Folder folder) {
        return folder == Folder.PROJECT ? Objects.requireNonNull(projectName) : folder.getImapName();
    }

    /** Records the creation or the renaming of the project folder, and returns its new name. */
    public synchronized String assignProjectName() {
        projectName = Folder.PROJECT.getImapName() + ++projectNameCount;
        return projectName;
    }

    /** Records the deletion of the project folder, as an {@link #expunge} of each of its messages. */
    public synchronized void deleteProjectFolder(IntConsumer onPossibleReturn) {
        projectName = null;
        for (int index = 0; index < states.size(); index++) {
            if (getState(index).getLive().folder() == Folder.PROJECT) {
                apply(index, state -> state.addFlag(Folder.PROJECT, Flag.DELETED));
                expunge(index, onPossibleReturn);
            }
        }
    }

    /** Records an acknowledged expunge. {@code onPossibleReturn} gets {@code index} if a guard may return the message. */
    public synchronized void expunge(int index, IntConsumer onPossibleReturn) {
        if (streamCandidates(index).anyMatch(MessageState::isGuardedOnAnyTimeline)) {
            onPossibleReturn.accept(index);
            // A live return adds or replaces a follow-up notice.
            maxNoticeCount += streamCandidates(index)
                            .map(MessageState::getLive)
                            .anyMatch(live -> live.isGuarded() && live.hasFlag(Flag.DELETED))
                    ? 1
                    : 0;
        }
        apply(index, MessageState::expunge);
    }

    /** Records an acknowledged copy, and the deletion of its source. */
    public synchronized void moveByCopy(int index, Folder observed, Folder destination) {
        applyAlternatives(
                index,
                undoOpen ? Certainty.UNKNOWN : Certainty.FALSE,
                (state, spansCutover) -> spansCutover
                        ? state.moveByCopyAcrossCutover(observed, destination, activeFilter.getOpposite())
                        : state.moveByCopy(observed, destination));
    }

    /** Records the EMAILID that a response carried, which must never change. 0 means that it carried none. */
    public synchronized void observeEmailId(int index, long emailId) {
        long previous = emailId == 0 ? 0 : emailIds.set(index, emailId);
        if (previous != 0 && previous != emailId) {
            reportViolation("message " + index + " changed its EMAILID from " + previous + " to " + emailId);
        }
    }

    /** Records an acknowledged verb. */
    public synchronized void apply(int index, UnaryOperator<MessageState> verb) {
        usedDuringUndo |= undoOpen;
        if (hasOneCandidate(index)) {
            states.set(index, verb.apply(getState(index)).pack());
        } else {
            setCandidates(index, streamCandidates(index).map(verb));
        }
    }

    /** Records an acknowledged verb that added {@code \Seen} to this message alone. */
    public synchronized void markSeen(int index, Folder observed, Certainty bodyFetched) {
        applyAlternatives(index, bodyFetched, (state, isFetched) -> state.markSeen(observed, isFetched));
    }

    private void applyAlternatives(
            int index, Certainty condition, BiFunction<MessageState, Boolean, MessageState> verb) {
        if (condition != Certainty.UNKNOWN) {
            apply(index, state -> verb.apply(state, condition == Certainty.TRUE));
            return;
        }
        usedDuringUndo |= undoOpen;
        setCandidates(
                index,
                streamCandidates(index).flatMap(state -> Stream.of(verb.apply(state, false), verb.apply(state, true))));
    }

    /** Keeps the candidates that agree with a response. Returns false, and changes nothing, if none does. */
    public synchronized boolean narrow(int index, Predicate<Placement> isObserved) {
        if (hasOneCandidate(index)) {
            return isObserved.test(getState(index).getLive());
        }
        List<MessageState> matching = streamCandidates(index)
                .filter(state -> isObserved.test(state.getLive()))
                .toList();
        if (!matching.isEmpty()) {
            setCandidates(index, matching.stream());
        }
        return !matching.isEmpty();
    }

    /** Describes the legal live placements of a message, for an error report. */
    public synchronized String describe(int index) {
        return "message " + index + " (" + getKind(index) + "), expected "
                + streamCandidates(index).map(MessageState::getLive).distinct().toList();
    }

    /** From now on, an undo that replaces the active filter with its opposite may cut over at any time. */
    public synchronized void openUndo() {
        undoOpen = true;
    }

    /** Records that the undo has committed, and returns whether it has certainly changed this mailbox. No verb may be in flight. */
    public synchronized boolean finishUndo() {
        activeFilter = activeFilter.getOpposite();
        undoOpen = false;
        boolean mustChange = false;
        boolean mayChange = usedDuringUndo || !candidates.isEmpty();
        for (int index = 0; index < states.size(); index++) {
            if (hasOneCandidate(index)) {
                MessageState state = getState(index);
                mustChange |= state.isChangedBy(activeFilter);
                states.set(index, state.finishUndo(activeFilter).pack());
            } else {
                setCandidates(index, streamCandidates(index).map(state -> state.finishUndo(activeFilter)));
            }
        }
        minNoticeCount += mustChange ? 1 : 0;
        // A forwarded deletion can add a follow-up notice.
        maxNoticeCount += (mustChange || mayChange ? 1 : 0) + (usedDuringUndo ? 1 : 0);
        usedDuringUndo = false;
        return mustChange;
    }

    public synchronized void observeNoticeCount(int count) {
        if (count < minNoticeCount || count > maxNoticeCount) {
            reportViolation(count + " undo notices, expected " + minNoticeCount + " to " + maxNoticeCount);
        }
        minNoticeCount = count;
        maxNoticeCount = count;
    }

    /** Marks the mailbox as wrong. The first description is kept. */
    public synchronized void reportViolation(String description) {
        if (violation == null) {
            violation = description;
        }
    }

    public synchronized @Nullable String getViolation() {
        return violation;
    }

    private boolean hasOneCandidate(int index) {
        return !undoOpen && !candidates.containsKey(index);
    }

    private Stream<MessageState> streamCandidates(int index) {
        int[] packed = candidates.get(index);
        Stream<MessageState> stored = packed == null
                ? Stream.of(getState(index))
                : Arrays.stream(packed).mapToObj(MessageState::unpack);
        Filter target = activeFilter.getOpposite();
        return undoOpen ? stored.flatMap(state -> Stream.of(state, state.applyCutover(target))) : stored;
    }

    private void setCandidates(int index, Stream<MessageState> newCandidates) {
        int[] packed = newCandidates.mapToInt(MessageState::pack).distinct().toArray();
        states.set(index, packed[0]);
        if (packed.length == 1) {
            candidates.remove(index);
        } else {
            candidates.put(index, packed);
        }
    }
}
