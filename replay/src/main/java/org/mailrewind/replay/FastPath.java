package org.mailrewind.replay;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.ReplayMarks;
import org.mailrewind.model.VerbDefinition;
import org.mailrewind.model.VerbInput;
import org.mailrewind.model.proto.Verdict;

/** Decides from a verb's declared inputs ({@link VerbDefinition}) whether replay can skip it. It knows no rule. */
final class FastPath {
    private final Divergence divergence;
    private final Layout layout;
    private final ReplayMarks marks;

    FastPath(Divergence divergence, ReplayMarks marks) {
        this.divergence = divergence;
        this.layout = divergence.layout;
        this.marks = marks;
    }

    /**
     * Returns whether the verb must do exactly what it did live, because each of its inputs is the same on both
     * timelines. That holds for most verbs, and leaves nothing to compute.
     *
     * @param delivery the verb's action if it is a delivery, whose verdict no repair may have changed
     */
    boolean matchesLiveOutcome(RecordOutline outline, @Nullable DeliveryOutline delivery) {
        // Layout must follow every live event, and a recorded skip gives its message the reason delete-overridden.
        if (outline.hasLayoutEvents() || outline.hasSkippedMessage() || outline.hasPendingReturn()) {
            return false;
        }
        boolean areFoldersAligned = layout.isAligned()
                || outline.testAllFolders(name -> layout.getLiveFolder(name).isAligned());
        List<VerbInput> inputs = VerbDefinition.of(outline.getAction()).getInputs();
        for (int index = 0; index < inputs.size(); index++) {
            boolean isEqual = switch (inputs.get(index)) {
                case OWN_MESSAGES -> areFoldersAligned && !hasTrackedMessage(outline);
                case DESTINATION_FOLDERS -> areFoldersAligned;
                case SURPLUS_MESSAGES -> !marks.hasAnyReinstatable() || !hasEmailWithSurplus(outline);
                case TARGET_FOLDERS ->
                    layout.isAligned()
                            || haveTargetsEqualExistence(
                                    Objects.requireNonNull(delivery).getVerdict());
                case DISCARD_MARK -> !Objects.requireNonNull(delivery).isRepeat();
                case WHOLE_MAILBOX -> false;
            };
            if (!isEqual) {
                return false;
            }
        }
        return true;
    }

    private boolean hasTrackedMessage(RecordOutline outline) {
        for (int index = 0; index < outline.getMessageCount(); index++) {
            if (divergence.findTracked(outline.getMessageId(index)) != null
                    || marks.hasPendingReturn(outline.getMessageId(index))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasEmailWithSurplus(RecordOutline outline) {
        for (int index = 0; index < outline.getMessageCount(); index++) {
            if (marks.hasReinstatable(new EmailId(outline.getEmailId(index)))) {
                return true;
            }
        }
        return false;
    }

    private boolean haveTargetsEqualExistence(Verdict verdict) {
        for (int index = 0; index < verdict.getTargetsCount(); index++) {
            String folder = FolderNames.normalize(verdict.getTargets(index).getFolder());
            if (layout.liveFolders.containsKey(folder) != layout.repairedFolders.containsKey(folder)) {
                return false;
            }
        }
        return true;
    }
}
