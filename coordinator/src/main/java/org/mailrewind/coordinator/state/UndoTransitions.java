package org.mailrewind.coordinator.state;

import static org.mailrewind.coordinator.proto.UndoState.UNDO_STATE_ABORTED;
import static org.mailrewind.coordinator.proto.UndoState.UNDO_STATE_COMMITTED;
import static org.mailrewind.coordinator.proto.UndoState.UNDO_STATE_COMMITTING;
import static org.mailrewind.coordinator.proto.UndoState.UNDO_STATE_REPLAYED;
import static org.mailrewind.coordinator.proto.UndoState.UNDO_STATE_REPLAYING;
import static org.mailrewind.coordinator.proto.UndoState.UNDO_STATE_REWOUND;
import static org.mailrewind.coordinator.proto.UndoState.UNDO_STATE_STAGED;

import java.util.Optional;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoOrBuilder;
import org.mailrewind.coordinator.proto.UndoState;

/**
 * Every legal change of an undo's state.
 *
 * <pre>
 * rewound -> replaying -> replayed -> committing -> committed
 * committing -> staged -> committing (another stage, the rest, or an abort of the rest)
 * rewound, replaying, replayed -> rewound (a revised repair) or aborted
 * </pre>
 */
final class UndoTransitions {
    private UndoTransitions() {}

    /** Returns the state after an operator's action, or throws the refusal. */
    static UndoState getStateAfterAction(Undo undo, UndoAction action) {
        UndoState state = undo.getState();
        Optional<UndoState> next = switch (action) {
            case UNDO_ACTION_REPAIR -> allowIf(isRevisable(state), UNDO_STATE_REWOUND);
            case UNDO_ACTION_REPLAY -> allowIf(isRevisable(state), UNDO_STATE_REPLAYING);
            case UNDO_ACTION_COMMIT ->
                state == UNDO_STATE_COMMITTED
                        ? Optional.of(state)
                        : allowIf(awaitsCommit(state) || state == UNDO_STATE_COMMITTING, UNDO_STATE_COMMITTING);
            case UNDO_ACTION_ABORT ->
                CommitExtents.isPartial(undo.getExtent())
                        ? Optional.of(isOpen(state) ? UNDO_STATE_COMMITTING : state)
                        : allowIf(isRevisable(state) || state == UNDO_STATE_ABORTED, UNDO_STATE_ABORTED);
            case UNDO_ACTION_PAUSE, UNDO_ACTION_RESUME -> allowIf(isOpen(state), state);
            case UNDO_ACTION_VERIFY -> allowIf(state == UNDO_STATE_COMMITTED, state);
            case UNRECOGNIZED -> throw Refusals.createInvalidArgument("the coordinator does not know this undo action");
        };
        return next.orElseThrow(() -> Refusals.createConflict(
                "`" + Names.formatAction(action) + "` is not possible while undo " + Names.formatUndo(undo.getId())
                        + " is " + Names.formatState(state) + "; " + describeNextStep(undo)));
    }

    /** Returns the state after every shard has finished the present directive. */
    static UndoState getStateAfterStep(UndoOrBuilder undo) {
        UndoState state = undo.getState();
        return switch (state) {
            case UNDO_STATE_REPLAYING -> UNDO_STATE_REPLAYED;
            case UNDO_STATE_COMMITTING -> undo.getExtent().getKeepsOpen() ? UNDO_STATE_STAGED : UNDO_STATE_COMMITTED;
            case UNDO_STATE_REWOUND,
                    UNDO_STATE_REPLAYED,
                    UNDO_STATE_STAGED,
                    UNDO_STATE_COMMITTED,
                    UNDO_STATE_ABORTED,
                    UNRECOGNIZED -> state;
        };
    }

    /** Returns whether the undo is before its point of no return. */
    static boolean isRevisable(UndoState state) {
        return isOpen(state) && state != UNDO_STATE_COMMITTING && state != UNDO_STATE_STAGED;
    }

    /** Returns whether an operator's commit would cut further mailboxes over. */
    static boolean awaitsCommit(UndoState state) {
        return state == UNDO_STATE_REPLAYED || state == UNDO_STATE_STAGED;
    }

    static boolean isOpen(UndoState state) {
        return state != UNDO_STATE_COMMITTED && state != UNDO_STATE_ABORTED;
    }

    static String describeNextStep(Undo undo) {
        return switch (undo.getState()) {
            case UNDO_STATE_REWOUND -> "continue with `undo replay`, or discard it with `undo abort`";
            case UNDO_STATE_REPLAYING -> "wait with `undo status --wait`, or discard it with `undo abort`";
            case UNDO_STATE_REPLAYED -> "finish it with `undo commit`, or discard it with `undo abort`";
            case UNDO_STATE_STAGED -> "cut the rest over with `undo commit`, or leave it unchanged with `undo abort`";
            case UNDO_STATE_COMMITTING -> "its cutover has started and must finish: see `undo status`";
            case UNDO_STATE_COMMITTED ->
                "to reverse it, start another undo with `--revert-undo " + Names.formatUndo(undo.getId()) + "`";
            case UNDO_STATE_ABORTED, UNRECOGNIZED -> "start another with `undo rewind` or `undo run`";
        };
    }

    private static Optional<UndoState> allowIf(boolean legal, UndoState next) {
        return legal ? Optional.of(next) : Optional.empty();
    }
}
