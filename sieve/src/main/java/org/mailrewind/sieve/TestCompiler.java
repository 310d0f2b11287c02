package org.mailrewind.sieve;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.sieve.MatchOptions.MatchType;
import org.mailrewind.sieve.Token.Kind;

/** Compiles tests (RFC 5228 section 5) into conditions, and registers what they read in a {@link ScanPlan}. */
final class TestCompiler {
    /** A field's name ends before its first colon. */
    private static final String ABSENT_HEADER_NAME = ":";

    private final TokenReader reader;
    private final ScanPlan.Builder plan;

    TestCompiler(TokenReader reader, ScanPlan.Builder plan) {
        this.reader = reader;
        this.plan = plan;
    }

    Condition compileTest(int depth) throws SieveSyntaxException {
        Token name = reader.read(Kind.IDENTIFIER, "a test");
        TokenReader.checkDepth(name, depth);
        return switch (name.text()) {
            case "true" -> _ -> true;
            case "false" -> _ -> false;
            case "not" -> {
                Condition operand = compileTest(depth + 1);
                yield evaluation -> !operand.holds(evaluation);
            }
            case "anyof" -> Conditions.anyOf(compileTestList(depth + 1));
            case "allof" -> Conditions.allOf(compileTestList(depth + 1));
            case "size" -> compileSize();
            case "exists" -> compileExists();
            case "mailboxexists" -> compileMailboxExists(name);
            case "header", "address" -> compileHeader(name);
            case "envelope" -> compileEnvelope(name);
            case "body" -> compileBody(name);
            case "hasflag" -> compileHasFlag(name);
            case "string" -> compileString(name);
            case "date", "currentdate" -> compileDate(name);
            case "spamtest" -> compileSpamTest(name);
            case "duplicate" -> {
                reader.checkExtension(name, "duplicate");
                yield DuplicateCompiler.compileTest(reader, plan);
            }
            default ->
                throw name.createError("unknown test " + name.describe() + "; the tests are header, address, envelope,"
                        + " body, exists, size, hasflag, mailboxexists, string, spamtest, duplicate, allof, anyof,"
                        + (reader.getDialect() == Dialect.SITE_FILTER ? "" : " date, currentdate,")
                        + " not, true and false");
        };
    }

    private List<Condition> compileTestList(int depth) throws SieveSyntaxException {
        List<Condition> operands = new ArrayList<>();
        reader.readPunctuation("(");
        do {
            operands.add(compileTest(depth));
        } while (reader.accept(Kind.PUNCTUATION, ","));
        reader.readPunctuation(")");
        return operands;
    }

    private Condition compileSize() throws SieveSyntaxException {
        boolean over = reader.accept(Kind.TAG, ":over");
        if (!over && !reader.accept(Kind.TAG, ":under")) {
            throw reader.peek()
                    .createError(
                            "expected :over or :under, found " + reader.peek().describe());
        }
        long limitBytes =
                Long.parseLong(reader.read(Kind.NUMBER, "a size such as 100K").text());
        plan.addSizeTest(limitBytes);
        return over
                ? evaluation -> evaluation.getInput().sizeBytes() > limitBytes
                : evaluation -> evaluation.getInput().sizeBytes() < limitBytes;
    }

    private Condition compileExists() throws SieveSyntaxException {
        List<Condition> conditions = new ArrayList<>();
        for (Token field : reader.readStringList("a header name in quotes")) {
            if (reader.hasVariables(List.of(field))) {
                Function<Evaluation, List<String>> names = bindFieldNames(List.of(field));
                conditions.add(evaluation -> evaluation
                        .streamFields(names.apply(evaluation))
                        .findAny()
                        .isPresent());
            } else {
                int slot = addHeaderSlot(field);
                conditions.add(evaluation -> evaluation.getHeaders().getFieldCount(slot) > 0);
            }
        }
        return Conditions.allOf(conditions);
    }

    private Condition compileMailboxExists(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "mailbox");
        plan.markReadsFolders();
        FolderNamespace namespace = FolderNamespace.readTag(reader);
        Function<Evaluation, List<String>> folders = reader.bindParser(
                reader.readStringList("a folder name in quotes"),
                names -> names.stream().map(namespace::translateName).toList());
        return evaluation -> folders.apply(evaluation).stream().allMatch(evaluation::testFolder);
    }

    private Condition compileHeader(Token name) throws SieveSyntaxException {
        MatchOptions options = new MatchOptions(reader, name);
        boolean readsText = name.text().equals("header");
        List<Token> fields = reader.readStringList("a header name in quotes");
        if (reader.hasVariables(fields) || options.hasFieldIndex()) {
            Function<Evaluation, List<String>> names = bindFieldNames(fields);
            return compileComparison(
                    readsText
                            ? evaluation -> options.selectFields(evaluation, names.apply(evaluation))
                                    .map(evaluation::decodeField)
                            : evaluation -> ValueSource.extractParts(
                                    evaluation,
                                    options.getAddressPart(),
                                    options.selectFields(evaluation, names.apply(evaluation))
                                            .flatMap(HeaderField::parseMailboxes)),
                    options);
        }
        List<ValueSource> sources = new ArrayList<>();
        for (Token field : fields) {
            int slot = addHeaderSlot(field);
            sources.add(
                    readsText
                            ? new ValueSource.HeaderText(slot)
                            : new ValueSource.HeaderAddresses(slot, options.getAddressPart()));
        }
        return compileKeys(sources, options);
    }

    private Condition compileDate(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "date");
        MatchOptions options = new MatchOptions(reader, name);
        Function<Evaluation, Stream<OffsetDateTime>> dates;
        if (name.text().equals("date")) {
            Function<Evaluation, List<String>> names =
                    bindFieldNames(List.of(reader.read(Kind.STRING, "a header name in quotes")));
            dates = evaluation -> options.selectFields(evaluation, names.apply(evaluation))
                    .limit(1)
                    .flatMap(field -> Stream.ofNullable(field.parseTrailingDate()));
        } else {
            dates = evaluation -> Stream.of(
                    Instant.ofEpochMilli(evaluation.getUserRun().getTimeMs()).atOffset(ZoneOffset.UTC));
        }
        Function<Evaluation, DatePart> part = reader.readArgument("a date part in quotes", DatePart::parseName);
        return compileComparison(
                evaluation -> dates.apply(evaluation)
                        .map(date ->
                                ByteRange.of(part.apply(evaluation).formatDate(options.convertZone(evaluation, date)))),
                options);
    }

    private Condition compileEnvelope(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "envelope");
        MatchOptions options = new MatchOptions(reader, name);
        List<ValueSource> sources = new ArrayList<>();
        for (Token part : reader.readStringList("\"from\" or \"to\"")) {
            boolean isSender = part.text().equalsIgnoreCase("from");
            if (!isSender && !part.text().equalsIgnoreCase("to")) {
                throw part.createError("expected \"from\" or \"to\", found " + part.describe());
            }
            sources.add(new ValueSource.Envelope(
                    isSender, options.getAddressPart(), options.getMatchType() == MatchType.COUNT));
        }
        return compileKeys(sources, options);
    }

    private Condition compileBody(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "body");
        MatchOptions options = new MatchOptions(reader, name);
        List<Token> keys = reader.readStringList("a key in quotes");
        Condition search = compileKeys(List.of(options.getBodySource()), keys, options);
        // A user's script counts the steps of each search towards its limit, so it may skip none.
        Condition condition = reader.hasVariables(keys) || reader.getDialect() != Dialect.SITE_FILTER
                ? search
                : TextQueries.addIndexLookup(
                        search, plan, options, keys.stream().map(Token::text).toList());
        Function<Evaluation, List<String>> variableKeys =
                reader.hasVariables(keys) ? reader.bindParser(keys, UnaryOperator.identity()) : _ -> List.of();
        int testIndex = plan.addBodyTest();
        return evaluation -> {
            BodyTestResults results = evaluation.getInput().bodyTests();
            return results == null
                    ? condition.holds(evaluation)
                    : results.computeIfAbsent(
                            testIndex, variableKeys.apply(evaluation), () -> condition.holds(evaluation));
        };
    }

    private Condition compileHasFlag(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "imap4flags");
        MatchOptions options = new MatchOptions(reader, name);
        List<Token> keys = reader.readStringList("a flag in quotes");
        List<Function<Evaluation, FlagSet>> flagSets = new ArrayList<>();
        if (reader.isAtStringList()) {
            for (Token token : keys) {
                String variable = reader.declareVariable(token);
                flagSets.add(evaluation -> evaluation.getVariableFlags(variable));
            }
            keys = reader.readStringList("a flag in quotes");
        } else {
            flagSets.add(Evaluation::getFlags);
        }
        return compareValues(
                evaluation -> {
                    // A variable with invalid flags is a runtime error even if an earlier one matches.
                    flagSets.forEach(flags -> Objects.requireNonNull(flags.apply(evaluation)));
                    return flagSets.stream()
                            .flatMap(flags -> Flags.toNames(flags.apply(evaluation)).stream())
                            .map(ByteRange::of);
                },
                keys,
                FlagLists::splitFlags,
                options,
                true);
    }

    private Condition compileString(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "variables");
        MatchOptions options = new MatchOptions(reader, name);
        // RFC 5229 section 5: an empty string has the count 0.
        boolean counts = options.getMatchType() == MatchType.COUNT;
        return compileComparison(
                reader.bindParser(
                                reader.readStringList("a string in quotes"),
                                texts -> texts.stream()
                                        .filter(text -> !counts || !text.isEmpty())
                                        .map(ByteRange::of)
                                        .toList())
                        .andThen(List::stream),
                options);
    }

    private Condition compileSpamTest(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, reader.hasExtension("spamtestplus") ? "spamtestplus" : "spamtest");
        SpamScore.declareFields(plan);
        MatchOptions options = new MatchOptions(reader, name);
        // RFC 5235 3.1: an email that was not scanned has the result 0 and the count 0.
        List<ByteRange> unscanned = options.getMatchType() == MatchType.COUNT ? List.of() : List.of(ByteRange.of("0"));
        return compileComparison(
                evaluation -> {
                    List<ByteRange> result = SpamScore.readResult(evaluation, options.isPercent());
                    return (result.isEmpty() ? unscanned : result).stream();
                },
                options);
    }

    private Function<Evaluation, List<String>> bindFieldNames(List<Token> fields) throws SieveSyntaxException {
        if (reader.hasVariables(fields)) {
            plan.markComputesHeaderName();
            return reader.bindParser(fields, names -> names);
        }
        List<String> names = new ArrayList<>();
        for (Token field : fields) {
            names.add(readHeaderName(field));
        }
        plan.addUnindexedHeaders(names);
        return _ -> names;
    }

    /** In a user's script an invalid name matches no field (RFC 5228 2.4.2.2). In the site filter it is an error. */
    private String readHeaderName(Token name) throws SieveSyntaxException {
        if (name.text().matches("[!-9;-~]+")) {
            return name.text();
        }
        SieveSyntaxException problem = name.createError("invalid header name " + name.describe()
                + "; a name has only printable ASCII characters, without spaces or a colon");
        if (reader.getDialect() == Dialect.SITE_FILTER) {
            throw problem;
        }
        reader.addWarning(problem);
        return ABSENT_HEADER_NAME;
    }

    private int addHeaderSlot(Token name) throws SieveSyntaxException {
        return plan.addHeader(readHeaderName(name).toLowerCase(Locale.ROOT));
    }

    private Condition compileKeys(List<ValueSource> sources, MatchOptions options) throws SieveSyntaxException {
        return compileKeys(sources, reader.readStringList("a key in quotes"), options);
    }

    private Condition compileKeys(List<ValueSource> sources, List<Token> keys, MatchOptions options)
            throws SieveSyntaxException {
        // RFC 5173 section 6: a body test sets no match variables.
        boolean captures = reader.hasExtension("variables")
                && options.getMatchType().hasCaptures()
                && !(sources.getFirst() instanceof BodySource);
        // Only a KeyMatcher counts its steps towards a user's limit.
        boolean isMetered = reader.getDialect() != Dialect.SITE_FILTER
                && (options.getMatchType() == MatchType.MATCHES || options.getMatchType() == MatchType.VALUE);
        if (captures || isMetered || reader.hasVariables(keys) || options.getMatchType() == MatchType.REGEX) {
            List<Integer> sourceIds = sources.stream().map(plan::addSource).toList();
            return compareValues(
                    evaluation -> sourceIds.stream().flatMap(id -> Arrays.stream(evaluation.getValues(id))),
                    keys,
                    UnaryOperator.identity(),
                    options,
                    captures);
        }
        Condition condition = Conditions.match(
                plan, sources, options, keys.stream().map(Token::text).toList());
        if (plan.getSubstringBytes() > SieveScript.MAX_SUBSTRING_KEY_BYTES) {
            throw keys.getFirst()
                    .createError("the :contains keys, counted once per header name, exceed "
                            + SieveScript.MAX_SUBSTRING_KEY_BYTES + " bytes; use :is for long lists");
        }
        return condition;
    }

    /** Reads the keys of a test whose values depend on the evaluation's state, and so are not cached. */
    private Condition compileComparison(Function<Evaluation, Stream<ByteRange>> values, MatchOptions options)
            throws SieveSyntaxException {
        return compareValues(values, reader.readStringList("a key in quotes"), UnaryOperator.identity(), options, true);
    }

    /** The values are a stream, because a script can name one large source thousands of times. */
    private Condition compareValues(
            Function<Evaluation, Stream<ByteRange>> values,
            List<Token> keys,
            UnaryOperator<List<String>> keySplitter,
            MatchOptions options,
            boolean captures)
            throws SieveSyntaxException {
        for (Token key : keys) {
            plan.addSteps(KeyMatcher.countCompileSteps(options, key.text()));
            if (plan.isNewScript()
                    && options.getMatchType() == MatchType.REGEX
                    && RegexPattern.hasAngleBracketEscape(key.text())) {
                throw key.createError(
                        "\\< and \\> are ambiguous; write \\b for a word boundary, or < and > without a backslash");
            }
            if (plan.isUpload()
                    && options.getMatchType() == MatchType.REGEX
                    && RegexPattern.lacksRepetitionMinimum(key.text())) {
                throw key.createError("{,N} is ambiguous; write {0,N} for a repetition, or [{] for a brace");
            }
        }
        if (!reader.hasVariables(keys)) {
            Function<Evaluation, KeyMatcher> matcher = reader.bindParser(
                    keys,
                    texts -> KeyMatcher.create(
                            options, keySplitter.apply(texts), captures, !plan.isNewScript(), plan::addMemory));
            return evaluation -> matcher.apply(evaluation).matchValues(values.apply(evaluation), evaluation);
        }
        Function<Evaluation, List<String>> texts = reader.bindParser(keys, keySplitter);
        return evaluation -> {
            List<String> expandedKeys = texts.apply(evaluation);
            expandedKeys.forEach(key -> evaluation.addSteps(KeyMatcher.countCompileSteps(options, key)));
            long startBytes = evaluation.getMemoryBytes();
            KeyMatcher matcher;
            try {
                matcher = KeyMatcher.create(options, expandedKeys, captures, false, sizeBytes -> {
                    evaluation.addSteps(sizeBytes / Evaluation.COMPILED_BYTES_PER_STEP);
                    evaluation.addMemory(sizeBytes);
                });
            } catch (IllegalArgumentException e) {
                throw new SieveRuntimeException(e);
            }
            long matcherBytes = evaluation.getMemoryBytes() - startBytes;
            boolean matches = matcher.matchValues(values.apply(evaluation), evaluation);
            evaluation.addMemory(-matcherBytes);
            return matches;
        };
    }
}
