package org.mailrewind.systemtests.steps;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The command sequences of mail programs, as steps on the cached UIDs {@code $C} of the folder {@code $S}, with the
 * destination {@code $D}. They follow the programs' known behaviour, and are not recorded traces.
 */
enum MailProgram {
    THUNDERBIRD("move $C $D", "Trash", true),
    THUNDERBIRD_WITHOUT_MOVE("copy $C $D; mark-copied $C", "Trash", true),
    APPLE_MAIL("copy $C $D; delete-copied $C", "Bin", false),
    OUTLOOK("copy $C $D; mark-copied $C", "Bin", true),
    OUTLOOK_UPLOADING("upload-altered $C $D; mark $C; expunge $C", "Bin", false),
    K9("copy $C $D; mark-copied $C; expunge $C", "Trash", true),
    K9_WITH_CUSTOM_TRASH("move $C $D", "Old", false),
    MBSYNC("upload $C $D; mark $C; expunge $S", "Trash", false),
    MBSYNC_SOURCE_FIRST("mark $C; upload $C $D", "Trash", false),
    OFFLINEIMAP_WITH_CUSTOM_TRASH("upload $C $D; mark $C; expunge $S", "Old", false),
    OFFLINEIMAP_SOURCE_FIRST("mark $C; expunge $S; upload $C $D", "Trash", false);

    private final String moveSteps;
    private final String trashFolder;
    private final boolean marksReadOnDelete;

    MailProgram(String moveSteps, String trashFolder, boolean marksReadOnDelete) {
        this.moveSteps = moveSteps;
        this.trashFolder = trashFolder;
        this.marksReadOnDelete = marksReadOnDelete;
    }

    String getSelector() {
        return "$" + name().toLowerCase(Locale.ROOT);
    }

    List<String> listMoveSteps(String source, String destination) {
        return List.of(moveSteps
                .replace("$S", source)
                .replace("$D", destination)
                .replace("$C", getSelector())
                .split("; "));
    }

    List<String> listTrashSteps(String source) {
        List<String> steps = new ArrayList<>(listMoveSteps(source, trashFolder));
        if (marksReadOnDelete) {
            steps.addFirst("add " + getSelector() + " \\Seen");
        }
        return steps;
    }
}
