package org.mailrewind.mime;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/** Reads one email on demand. The result of one method stays valid when the other is called. */
@FunctionalInterface
public interface EmailSource {
    ByteBuffer readWhole();

    /** Returns what an index knows of the query's result, without reading the email. */
    default TextQuery.Answer answerQuery(TextQuery query) {
        return TextQuery.Answer.UNKNOWN;
    }

    /** Returns the email without the base64 lines that are costly to read. By default it omits nothing. */
    default AbridgedEmail readAbridged(Function<ByteBuffer, MimePart> parser) {
        return new AbridgedEmail(parser.apply(readWhole()), List.of());
    }
}
