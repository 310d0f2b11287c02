package org.mailrewind.replay.family;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;

/** Collects one family's parts of the slices of a staged Copy, because rule 8 must see all its named messages at once. */
final class SlicedCopy {
    /** Its ordinals refer to the result of {@link #createRecord}. */
    final FamilyRecord part;

    private final List<NamedMessage> namedMessages = new ArrayList<>(2);
    private final List<Long> copyIds = new ArrayList<>(2);

    SlicedCopy(FamilyReplay family) {
        part = new FamilyRecord(family);
    }

    void addSlice(Verb slice, FamilyRecord slicePart) {
        part.images.addAll(slicePart.images);
        for (int ordinal : slicePart.ordinals) {
            part.ordinals.add(namedMessages.size());
            namedMessages.add(slice.getMessages(ordinal));
            copyIds.add(slice.getCopy().getCopyIds(ordinal));
        }
    }

    /** Returns {@code lastSlice} without its named messages, copies and images. */
    static HistoryRecord createOutline(HistoryRecord lastSlice) {
        HistoryRecord.Builder outline = lastSlice.toBuilder().clearImages();
        outline.getVerbBuilder().clearMessages().getCopyBuilder().clearCopyIds();
        return outline.build();
    }

    HistoryRecord createRecord(HistoryRecord outline) {
        HistoryRecord.Builder record = outline.toBuilder();
        record.getVerbBuilder().addAllMessages(namedMessages).getCopyBuilder().addAllCopyIds(copyIds);
        return record.build();
    }
}
