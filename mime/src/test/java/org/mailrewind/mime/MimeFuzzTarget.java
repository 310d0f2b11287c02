package org.mailrewind.mime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;

/** A Jazzer target. The input is an email. No parser throws, and the parts are ordered and nested. */
public final class MimeFuzzTarget {
    private MimeFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        MimePart root = MimePart.parse(ByteBuffer.wrap(input));
        assertThat(root.getBodyStart()).isEqualTo(HeaderBlock.findEnd(ByteBuffer.wrap(input)));
        assertThat(root.getEnd()).isEqualTo(input.length);
        for (MimePart part : root.flatten()) {
            checkOffsets(part);
            part.decodeHtmlText(_ -> {});
            part.getParameters();
            for (HeaderField field : part.getHeaders().streamFields().toList()) {
                field.decodeText();
                field.parseAddresses().forEach(_ -> {});
                field.parseDate();
                field.parseParameterizedValue();
            }
        }
    }

    private static void checkOffsets(MimePart part) {
        assertThat(part.getBodyStart()).isBetween(part.getHeaderStart(), part.getEnd());
        assertThat(part.getChildren().isEmpty()).isEqualTo(part.getKind() == MimePart.Kind.LEAF);
        ByteBuffer body = part.getBody();
        assertThat(part.countBodyLines()).isEqualTo(Bytes.count(body, body.position(), body.limit(), '\n'));
        int offset = part.getBodyStart() + part.getPreamble().remaining();
        for (MimePart child : part.getChildren()) {
            assertThat(child.getHeaderStart()).isGreaterThanOrEqualTo(offset);
            offset = child.getEnd();
        }
        assertThat(offset + part.getEpilogue().remaining()).isLessThanOrEqualTo(part.getEnd());
    }
}
