package org.mailrewind.sieve;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.sieve.Token.Kind;

/** Compiles the arguments of {@code duplicate} (RFC 7352 section 3). */
final class DuplicateCompiler {
    private record Test(
            Function<Evaluation, String> handle,
            Function<Evaluation, Stream<ByteRange>> ids,
            Duration window,
            boolean renews)
            implements Condition {
        @Override
        public boolean holds(Evaluation evaluation) {
            ByteRange id = ids.apply(evaluation).findFirst().orElse(ByteRange.EMPTY);
            // Unrelated emails can share an empty id.
            return id.getLength() > 0
                    && !window.isZero()
                    && evaluation.testDuplicate(handle.apply(evaluation), id, window, renews);
        }
    }

    private DuplicateCompiler() {}

    static Condition compileTest(TokenReader reader, ScanPlan.Builder plan) throws SieveSyntaxException {
        List<String> defaultFields = List.of("Message-ID");
        plan.addUnindexedHeaders(defaultFields);
        plan.markTracksDuplicates();
        Function<Evaluation, String> handle = _ -> "";
        Function<Evaluation, Stream<ByteRange>> ids = evaluation -> evaluation.decodeFields(defaultFields);
        long seconds = DuplicateTracker.MAX_WINDOW.toSeconds();
        Set<String> tags = new HashSet<>();
        while (reader.peek().kind() == Kind.TAG) {
            Token tag = reader.read(Kind.TAG, "a tag");
            if (!tags.add(tag.text()) || tags.containsAll(List.of(":header", ":uniqueid"))) {
                throw tag.createError("'duplicate' takes each tag once, and only one of :header and :uniqueid");
            }
            switch (tag.text()) {
                case ":handle" -> handle = reader.readArgument("a handle in quotes", text -> text);
                case ":uniqueid" ->
                    ids = reader.readArgument("an id in quotes", ByteRange::of).andThen(Stream::of);
                case ":header" -> {
                    if (reader.peek().kind() == Kind.STRING && reader.hasVariables(List.of(reader.peek()))) {
                        plan.markComputesHeaderName();
                    }
                    plan.addUnindexedHeaders(List.of(reader.peek().text()));
                    Function<Evaluation, List<String>> name = reader.readArgument("a header name in quotes", List::of);
                    ids = evaluation -> evaluation.decodeFields(name.apply(evaluation));
                }
                case ":seconds" ->
                    seconds = Math.min(
                            seconds,
                            Long.parseLong(reader.read(Kind.NUMBER, "a number of seconds")
                                    .text()));
                case ":last" -> {}
                default -> throw tag.createError("'duplicate' does not take " + tag.describe());
            }
        }
        return new Test(handle, ids, Duration.ofSeconds(seconds), tags.contains(":last"));
    }
}
