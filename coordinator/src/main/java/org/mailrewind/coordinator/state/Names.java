package org.mailrewind.coordinator.state;

import java.time.Instant;
import java.util.Locale;
import java.util.regex.Pattern;
import org.mailrewind.client.proto.Point;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoState;

/** The forms in which operators see the coordinator's values. */
public final class Names {
    public static final String UNDO_PREFIX = "u";
    public static final String OPERATION_PREFIX = "op";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");

    private Names() {}

    public static String formatUndo(long id) {
        return UNDO_PREFIX + id;
    }

    public static String formatOperation(long id) {
        return OPERATION_PREFIX + id;
    }

    public static String formatTime(long epochMs) {
        return Instant.ofEpochMilli(epochMs).toString();
    }

    public static String formatState(UndoState state) {
        return state.name().substring("UNDO_STATE_".length()).toLowerCase(Locale.ROOT);
    }

    public static String formatAction(UndoAction action) {
        return "undo " + action.name().substring("UNDO_ACTION_".length()).toLowerCase(Locale.ROOT);
    }

    public static String formatPoint(Point point) {
        return switch (point.getKindCase()) {
            case TIME_MS -> formatTime(point.getTimeMs());
            case SNAPSHOT -> "snapshot:" + point.getSnapshot();
            case FILTER_VERSION -> "filter:" + point.getFilterVersion();
            case KIND_NOT_SET -> "";
        };
    }

    static void checkName(String kind, String name) {
        if (!NAME.matcher(name).matches()) {
            throw Refusals.createInvalidArgument(
                    kind + " name '" + name + "' must be 1 to 128 ASCII letters, digits, dots, colons,"
                            + " hyphens or underscores, starting with a letter or digit");
        }
    }
}
