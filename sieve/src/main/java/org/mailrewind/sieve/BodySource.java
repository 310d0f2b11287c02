package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.MimePart;

/** The body transforms of RFC 5173 section 5. Each part is one value, so no match spans two parts. */
interface BodySource extends ValueSource {
    /** The undecoded body. */
    record Raw() implements BodySource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            ByteBuffer email = evaluation.getContent().getWholeEmail().slice();
            return evaluation.getContent().lacksBody(email)
                    ? new ByteRange[0]
                    : new ByteRange[] {ByteRange.of(email.position(HeaderBlock.findEnd(email)))};
        }
    }

    /** The decoded text parts, with HTML reduced to its text. */
    record Text() implements BodySource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            List<ByteRange> values = new ArrayList<>();
            for (MimePart part : evaluation.getContent().getBodyParts(Text::isSearched)) {
                if (isSearched(part)) {
                    evaluation.addMemory(Evaluation.VALUE_OVERHEAD_BYTES);
                    values.add(
                            isHtml(part)
                                    ? part.decodeHtmlText(evaluation::addMemory)
                                    : evaluation.getContent().getText(part));
                }
            }
            return values.toArray(ByteRange[]::new);
        }

        private static boolean isSearched(MimePart part) {
            return hasType(part, "text") || isHtml(part);
        }

        private static boolean isHtml(MimePart part) {
            return hasType(part, "text/html") || hasType(part, "application/xhtml+xml");
        }
    }

    /** The decoded parts that have one of the lower-case {@code types}. The empty string selects every part. */
    record Content(Set<String> types) implements BodySource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            List<ByteRange> values = new ArrayList<>();
            for (MimePart part : evaluation.getContent().getBodyParts(this::isSearched)) {
                if (!isSearched(part)) {
                    continue;
                }
                evaluation.addMemory(2 * Evaluation.VALUE_OVERHEAD_BYTES);
                switch (part.getKind()) {
                    case LEAF -> values.add(evaluation.getContent().getText(part));
                    case MESSAGE ->
                        values.add(ByteRange.of(part.getChildren().getFirst().getHeaderBytes()));
                    case MULTIPART -> {
                        values.add(ByteRange.of(part.getPreamble()));
                        values.add(ByteRange.of(part.getEpilogue()));
                    }
                }
            }
            return values.toArray(ByteRange[]::new);
        }

        private boolean isSearched(MimePart part) {
            return types.contains("")
                    || types.contains(part.getType())
                    || types.contains(part.getType() + "/" + part.getSubtype());
        }
    }

    /** A type without a subtype selects all of its subtypes. */
    private static boolean hasType(MimePart part, String type) {
        return type.equals(part.getType()) || type.equals(part.getType() + "/" + part.getSubtype());
    }
}
