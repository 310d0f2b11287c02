package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.mailrewind.model.FolderNames;
import org.mailrewind.sieve.Token.Kind;

/** Compiles tests (RFC 5228 section 5) into conditions, and registers what they read in a {@link ScanPlan}. */
final class TestCompiler {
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
            default ->
                throw name.createError("unknown test " + name.describe() + "; the tests are header, address, envelope,"
                        + " body, exists, size, hasflag, mailboxexists, allof, anyof, not, true and false");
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
        return over
                ? evaluation -> evaluation.getInput().sizeBytes() > limitBytes
                : evaluation -> evaluation.getInput().sizeBytes() < limitBytes;
    }

    private Condition compileExists() throws SieveSyntaxException {
        List<Condition> conditions = new ArrayList<>();
        for (int slot : readHeaderSlots()) {
            conditions.add(evaluation -> evaluation.getHeaders().getFieldCount(slot) > 0);
        }
        return Conditions.allOf(conditions);
    }

    private Condition compileMailboxExists(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "mailbox");
        plan.markReadsFolders();
        List<Condition> conditions = new ArrayList<>();
        for (Token token : reader.readStringList("a folder name in quotes")) {
            String folder = FolderNames.normalize(token.text());
            conditions.add(evaluation -> evaluation.getInput().folderExists().test(folder));
        }
        return Conditions.allOf(conditions);
    }

    private Condition compileHeader(Token name) throws SieveSyntaxException {
        MatchOptions options = new MatchOptions(reader, name);
        List<ValueSource> sources = new ArrayList<>();
        for (int slot : readHeaderSlots()) {
            sources.add(
                    name.text().equals("header")
                            ? new ValueSource.HeaderText(slot)
                            : new ValueSource.HeaderAddresses(slot, options.getAddressPart()));
        }
        return compileKeys(sources, options);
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
            sources.add(new ValueSource.Envelope(isSender, options.getAddressPart()));
        }
        return compileKeys(sources, options);
    }

    private Condition compileBody(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "body");
        MatchOptions options = new MatchOptions(reader, name);
        return compileKeys(List.of(options.getBodySource()), options);
    }

    private Condition compileHasFlag(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "imap4flags");
        MatchOptions options = new MatchOptions(reader, name);
        return Conditions.matchFlags(options, splitFlags(reader.readStringList("a flag in quotes")));
    }

    private List<Integer> readHeaderSlots() throws SieveSyntaxException {
        List<Integer> slots = new ArrayList<>();
        for (Token name : reader.readStringList("a header name in quotes")) {
            if (!name.text().matches("[!-9;-~]+")) {
                throw name.createError("invalid header name " + name.describe()
                        + "; a name has only printable ASCII characters, without spaces or a colon");
            }
            slots.add(plan.addHeader(name.text().toLowerCase(Locale.ROOT)));
        }
        return slots;
    }

    private Condition compileKeys(List<ValueSource> sources, MatchOptions options) throws SieveSyntaxException {
        List<Token> keys = reader.readStringList("a key in quotes");
        Condition condition = Conditions.match(
                plan, sources, options, keys.stream().map(Token::text).toList());
        if (plan.getSubstringBytes() > SieveScript.MAX_SUBSTRING_KEY_BYTES) {
            throw keys.getFirst()
                    .createError("the :contains keys, counted once per header name, exceed "
                            + SieveScript.MAX_SUBSTRING_KEY_BYTES + " bytes; use :is for long lists");
        }
        return condition;
    }

    /** One string may hold several flags, separated by spaces (RFC 5232 section 2). */
    static List<String> splitFlags(List<Token> strings) {
        return strings.stream()
                .flatMap(string -> Arrays.stream(string.text().split(" ")))
                .filter(flag -> !flag.isEmpty())
                .toList();
    }
}
