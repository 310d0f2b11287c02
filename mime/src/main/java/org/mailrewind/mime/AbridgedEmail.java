package org.mailrewind.mime;

import java.util.List;
import java.util.function.Predicate;

/**
 * An email from which runs of whole base64 lines are omitted.
 *
 * <p>A base64 line is never a boundary delimiter. So if the line before a run is in the body of a leaf part, the run is
 * too, and omitting it changes neither the MIME tree nor any header, preamble, epilogue or other leaf.
 */
public final class AbridgedEmail {
    private static final int CRLF_BYTES = 2;

    private final List<MimePart> parts;
    private final List<Integer> gapIndexes;

    /** @param gapIndexes the ascending indexes at which lines are omitted; each follows base64 digits and a line break */
    public AbridgedEmail(MimePart root, List<Integer> gapIndexes) {
        this.parts = root.flatten();
        this.gapIndexes = gapIndexes;
    }

    /** Returns the parts in the order of their offsets. They are reliable only as {@link #isCompleteFor} says. */
    public List<MimePart> getParts() {
        return parts;
    }

    /** Returns whether every omitted line belongs to the body of a leaf for which {@code isNeeded} is false. */
    public boolean isCompleteFor(Predicate<MimePart> isNeeded) {
        int partIndex = 0;
        for (int gapIndex : gapIndexes) {
            // The line break before a delimiter is outside the body, so a digit before it locates the gap.
            int digitIndex = gapIndex - CRLF_BYTES - 1;
            while (partIndex < parts.size() && !isInLeafBody(parts.get(partIndex), digitIndex)) {
                partIndex++;
            }
            if (partIndex == parts.size() || isNeeded.test(parts.get(partIndex))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isInLeafBody(MimePart part, int index) {
        return part.getKind() == MimePart.Kind.LEAF && part.getBodyStart() <= index && index < part.getEnd();
    }
}
