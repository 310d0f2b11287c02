package org.mailrewind.shard.undo.worker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.ShardView;

/**
 * One replica's latest {@link StepSession} for each slot. A replay depends only on applied entries, so a session ends with
 * its step, its repair or the replica's rows, and never with a term. Thread-safe.
 */
public final class StepSessions {
    private final ShardContext shard;
    private final UndoResources resources;
    private final Map<Long, StepSession> sessionsBySlot = new HashMap<>();

    /** The slots that entries after {@link #changedAfterIndex} have changed. A view with that index lacks the changes. */
    private final Set<Long> changedSlots = new HashSet<>();

    private long changedAfterIndex;
    private boolean isLeading;
    private boolean closed;

    public StepSessions(ShardContext shard, UndoResources resources) {
        this.shard = shard;
        this.resources = resources;
    }

    /** Returns the step's session, or null unless the step is running in this replica's applied state. */
    public synchronized @Nullable StepSession openSession(long slot, long stepId) {
        if (closed) {
            return null;
        }
        try (ShardView view = shard.openView()) {
            UndoState state = UndoRows.readState(view, slot);
            if (state.getStepId() != stepId || state.getDone() || RescanRows.isPending(state)) {
                return null;
            }
            StepSession previous = sessionsBySlot.get(slot);
            if (previous != null
                    && !previous.isStopped()
                    && previous.isRunningIn(state)
                    && previous.hasHistoryOf(view)) {
                return previous;
            }
            if (view.getAppliedIndex() == changedAfterIndex && changedSlots.contains(slot)) {
                return null;
            }
            return replaceSession(previous, state, view);
        }
    }

    private StepSession replaceSession(@Nullable StepSession previous, UndoState state, ShardView view) {
        ReplayCache cache;
        if (previous != null
                && previous.hasHistoryOf(view)
                && previous.getCache().isUsableIn(state)) {
            previous.stop();
            cache = previous.getCache();
            cache.beginStep();
        } else {
            discardSession(state.getSlot());
            cache = new ReplayCache(state.getRepair());
            cache.setLeading(isLeading);
        }
        cache.setPaused(state.getPaused());
        StepSession session = new StepSession(shard, resources, state, view, cache);
        sessionsBySlot.put(state.getSlot(), session);
        return session;
    }

    synchronized @Nullable ReplayCache findCache(long slot) {
        StepSession session = sessionsBySlot.get(slot);
        return session == null ? null : session.getCache();
    }

    /** Call it on the apply thread after a command has changed the state in {@code slot}. */
    public synchronized void onStateChange(ShardReader reader, long slot) {
        if (reader.getAppliedIndex() != changedAfterIndex) {
            changedAfterIndex = reader.getAppliedIndex();
            changedSlots.clear();
        }
        changedSlots.add(slot);
        for (StepSession session : List.copyOf(sessionsBySlot.values())) {
            // Any directive can delete the state of a failed verification.
            if (session.getState().getSlot() == slot || session.getState().getStep() == UndoStep.UNDO_STEP_VERIFY) {
                adoptState(
                        session, UndoRows.readState(reader, session.getState().getSlot()));
            }
        }
    }

    private void adoptState(StepSession session, UndoState state) {
        if (session.isRunningIn(state)) {
            session.getWorker().setSkippedIds(UndoRows.listSkippedIds(state));
            session.getCache().setPaused(state.getPaused());
        } else if (session.getCache().isUsableIn(state)) {
            session.stop();
        } else {
            discardSession(session.getState().getSlot());
        }
    }

    public synchronized void setLeading(boolean leading) {
        isLeading = leading;
        sessionsBySlot.values().forEach(session -> session.getCache().setLeading(leading));
    }

    /** Stops the slot's session, and frees its replays. */
    public synchronized void discardSession(long slot) {
        StepSession session = sessionsBySlot.remove(slot);
        if (session != null) {
            session.stop();
            session.getCache().close();
        }
    }

    public synchronized void discardSessions() {
        List.copyOf(sessionsBySlot.keySet()).forEach(this::discardSession);
        changedSlots.clear();
    }

    public synchronized void close() {
        closed = true;
        discardSessions();
    }
}
