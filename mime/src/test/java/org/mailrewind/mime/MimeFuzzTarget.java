package org.mailrewind.mime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;

/** A Jazzer target. The input is an email. No parser throws, and the parts are ordered and nested. */
public final class MimeFuzzTarget {
    private MimeFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        MimePart root = MimePart.parse(ByteBuffer.wrap(input));
        assertThat(root.bodyStart()).isEqualTo(HeaderBlock.findEnd(ByteBuffer.wrap(input)));
        assertThat(root.end()).isEqualTo(input.length);
        for (MimePart part : root.flatten()) {
            checkOffsets(part);
            HtmlText.extract(ByteRange.of(part.decodeText()));
            for (HeaderField field : part.headers().getFields()) {
                field.decodeText();
                field.parseAddresses();
                field.parseDate();
                field.parseParameterizedValue();
            }
        }
    }

    private static void checkOffsets(MimePart part) {
        assertThat(part.bodyStart()).isBetween(part.headerStart(), part.end());
        assertThat(part.children().isEmpty()).isEqualTo(part.kind() == MimePart.Kind.LEAF);
        int offset = part.bodyStart() + part.getPreamble().remaining();
        for (MimePart child : part.children()) {
            assertThat(child.headerStart()).isGreaterThanOrEqualTo(offset);
            offset = child.end();
        }
        assertThat(offset + part.getEpilogue().remaining()).isLessThanOrEqualTo(part.end());
    }
}
