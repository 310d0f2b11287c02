package org.mailrewind.sieve;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.Token.Kind;

/** The structure of a valid script, with each part as source text without comments or optional spelling. */
final class SyntaxTree {
    /** The test of an {@code else} branch. */
    static final Test ALWAYS = new Test("true ", 0, true, "true", List.of(), null);

    /** Tests that depend only on the header block, the envelope and the size. */
    private static final Set<String> HEADER_TESTS =
            Set.of("address", "envelope", "exists", "header", "size", "spamtest");

    /** Those of {@link #HEADER_TESTS} whose last argument is their keys. */
    private static final Set<String> COMPARING_TESTS = Set.of("address", "envelope", "header", "spamtest");

    private static final Set<String> OPERATORS = Set.of("allof", "anyof", "not", "true", "false");

    /** Tests that also depend on the body, or on the commands that have run. */
    private static final Set<String> OTHER_PURE_TESTS = Set.of("body", "hasflag");

    /** With these extensions, no test has a side effect, and no string depends on the run. */
    private static final Set<String> PURE_EXTENSIONS = Set.of(
            "body",
            "comparator-i;ascii-casemap",
            "comparator-i;ascii-numeric",
            "comparator-i;octet",
            "copy",
            "envelope",
            "fileinto",
            "imap4flags",
            "mailbox",
            "regex",
            "relational",
            "spamtest",
            "spamtestplus",
            "subaddress");

    /** Two nodes with equal text behave equally. */
    sealed interface Node {
        String text();
    }

    record Action(String text) implements Node {}

    record Conditional(String text, List<Node> branches) implements Node {}

    record Branch(String text, Test test, List<Node> block) implements Node {}

    /**
     * @param leafCount the number of tests other than logical operators
     * @param isHeaderOnly whether all of those are in {@link #HEADER_TESTS}
     * @param operands empty unless {@code name} is that of a logical operator
     * @param comparison null unless {@code name} is in {@link #COMPARING_TESTS}
     */
    record Test(
            String text,
            int leafCount,
            boolean isHeaderOnly,
            String name,
            List<Test> operands,
            @Nullable Comparison comparison) {}

    /** A test that holds if any value matches any key. {@code prefix} is its text before the keys. */
    record Comparison(String prefix, List<String> keys) {
        /** Returns the test with only {@code selectedKeys}. The test must take a list. */
        String formatTest(Stream<String> selectedKeys) {
            return selectedKeys.map(SyntaxTree::formatString).collect(joining(",", prefix + "[", "] "));
        }
    }

    private final TokenReader reader;
    private final StringBuilder requireCommands = new StringBuilder();
    private final List<Node> commands;
    private final Map<String, Test> headerTests = new LinkedHashMap<>();
    private boolean isPure = true;
    private int leafCount;

    SyntaxTree(String source) throws SieveSyntaxException {
        reader = new TokenReader(source, Dialect.SITE_FILTER);
        while (reader.accept(Kind.IDENTIFIER, "require")) {
            for (Token extension : reader.readStringList("an extension name in quotes")) {
                isPure &= PURE_EXTENSIONS.contains(extension.text());
                requireCommands
                        .append("require ")
                        .append(formatToken(extension))
                        .append(';');
            }
            reader.readPunctuation(";");
        }
        commands = readCommands();
    }

    /**
     * Returns whether the verdict is known to depend only on the email and its envelope, and each test only to select a
     * branch. An extension or test that this class does not list makes it false.
     */
    boolean isPure() {
        return isPure;
    }

    String getRequireCommands() {
        return requireCommands.toString();
    }

    List<Node> getCommands() {
        return commands;
    }

    /** Returns the sum of {@link Test#leafCount}. */
    int getLeafCount() {
        return leafCount;
    }

    /** Returns the distinct {@link #HEADER_TESTS}, in the order of their first occurrence. */
    List<Test> listHeaderTests() {
        return List.copyOf(headerTests.values());
    }

    private List<Node> readCommands() throws SieveSyntaxException {
        List<Node> nodes = new ArrayList<>();
        while (!isAt("}")) {
            nodes.add(reader.accept(Kind.IDENTIFIER, "if") ? readConditional() : readAction());
        }
        return nodes;
    }

    private Node readAction() throws SieveSyntaxException {
        StringBuilder text = new StringBuilder();
        while (!isAt(";")) {
            text.append(formatToken(readToken()));
        }
        reader.readPunctuation(";");
        return new Action(text.append(';').toString());
    }

    private Node readConditional() throws SieveSyntaxException {
        List<Node> branches = new ArrayList<>();
        do {
            branches.add(readBranch(readTest()));
        } while (reader.accept(Kind.IDENTIFIER, "elsif"));
        if (reader.accept(Kind.IDENTIFIER, "else")) {
            branches.add(readBranch(ALWAYS));
        }
        return new Conditional(branches.stream().map(Node::text).collect(joining("elsif ", "if ", "")), branches);
    }

    private Node readBranch(Test test) throws SieveSyntaxException {
        reader.readPunctuation("{");
        List<Node> block = readCommands();
        reader.readPunctuation("}");
        return new Branch(block.stream().map(Node::text).collect(joining("", test.text() + "{", "}")), test, block);
    }

    private Test readTest() throws SieveSyntaxException {
        String name = reader.read(Kind.IDENTIFIER, "a test").text();
        if (!OPERATORS.contains(name)) {
            return readLeaf(name);
        }
        List<Test> operands = new ArrayList<>();
        String text = name + " ";
        if (name.equals("not")) {
            operands.add(readTest());
            text += operands.getFirst().text();
        } else if (reader.accept(Kind.PUNCTUATION, "(")) {
            do {
                operands.add(readTest());
            } while (reader.accept(Kind.PUNCTUATION, ","));
            reader.readPunctuation(")");
            text += operands.stream().map(Test::text).collect(joining(",", "(", ")"));
        }
        return new Test(
                text,
                operands.stream().mapToInt(Test::leafCount).sum(),
                operands.stream().allMatch(Test::isHeaderOnly),
                name,
                operands,
                null);
    }

    private Test readLeaf(String name) throws SieveSyntaxException {
        StringBuilder text = new StringBuilder(name + " ");
        boolean isInList = false;
        int lastArgumentStart = 0;
        List<String> lastStrings = new ArrayList<>();
        while (!isAt("{") && !isAt(")") && (isInList || !isAt(","))) {
            Token token = readToken();
            if (!isInList) {
                lastArgumentStart = text.length();
                lastStrings.clear();
            }
            if (token.kind() == Kind.STRING) {
                lastStrings.add(token.text());
            }
            text.append(formatToken(token));
            isInList = token.isPunctuation("[") || (isInList && !token.isPunctuation("]"));
        }
        Comparison comparison = COMPARING_TESTS.contains(name)
                ? new Comparison(text.substring(0, lastArgumentStart), lastStrings)
                : null;
        Test test = new Test(text.toString(), 1, HEADER_TESTS.contains(name), name, List.of(), comparison);
        leafCount++;
        isPure &= test.isHeaderOnly() || OTHER_PURE_TESTS.contains(name);
        if (test.isHeaderOnly()) {
            headerTests.putIfAbsent(test.text(), test);
        }
        return test;
    }

    private boolean isAt(String terminator) {
        return reader.peek().kind() == Kind.END || reader.peek().isPunctuation(terminator);
    }

    private Token readToken() throws SieveSyntaxException {
        return reader.read(reader.peek().kind(), "a token");
    }

    private static String formatToken(Token token) {
        return token.kind() == Kind.STRING ? formatString(token.text()) : token.text() + " ";
    }

    private static String formatString(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + "\" ";
    }
}
