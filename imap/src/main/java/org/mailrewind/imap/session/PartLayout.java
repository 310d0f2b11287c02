package org.mailrewind.imap.session;

import java.util.List;
import org.mailrewind.mime.MimePart;

/** The offsets of a {@link MimePart} and its descendants, without the email's bytes. */
public record PartLayout(MimePart.Kind kind, int headerStart, int bodyStart, int end, List<PartLayout> children) {
    public static PartLayout of(MimePart part) {
        return new PartLayout(
                part.getKind(),
                part.getHeaderStart(),
                part.getBodyStart(),
                part.getEnd(),
                List.copyOf(part.getChildren().stream().map(PartLayout::of).toList()));
    }

    int countParts() {
        return 1 + children.stream().mapToInt(PartLayout::countParts).sum();
    }
}
