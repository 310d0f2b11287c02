package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.Token.Kind;

/** Reads the grammar elements that commands and tests share, and tracks the script's {@code require} list. */
final class TokenReader {
    private final Lexer lexer;
    private final Dialect dialect;
    private final Set<String> extensions = new HashSet<>();
    private final Set<String> variableNames = new HashSet<>();
    private final int sourceLength;
    private @Nullable SieveSyntaxException warning;
    private Token next;

    TokenReader(String source, Dialect dialect) throws SieveSyntaxException {
        this.dialect = dialect;
        sourceLength = source.length();
        lexer = new Lexer(source);
        next = lexer.readToken();
    }

    Dialect getDialect() {
        return dialect;
    }

    int getSourceLength() {
        return sourceLength;
    }

    Token peek() {
        return next;
    }

    /** Consumes the next token if it has this kind and text. */
    boolean accept(Kind kind, String text) throws SieveSyntaxException {
        boolean matches = next.kind() == kind && next.text().equals(text);
        if (matches) {
            next = lexer.readToken();
        }
        return matches;
    }

    Token read(Kind kind, String expected) throws SieveSyntaxException {
        Token token = next;
        if (!accept(kind, token.text())) {
            throw token.createError("expected " + expected + ", found " + token.describe());
        }
        return token;
    }

    void readPunctuation(String symbol) throws SieveSyntaxException {
        if (!accept(Kind.PUNCTUATION, symbol)) {
            throw next.createError("expected '" + symbol + "', found " + next.describe());
        }
    }

    /** Reads one string or a bracketed list of strings. */
    List<Token> readStringList(String expected) throws SieveSyntaxException {
        if (!accept(Kind.PUNCTUATION, "[")) {
            return List.of(read(Kind.STRING, expected));
        }
        List<Token> strings = new ArrayList<>();
        do {
            strings.add(read(Kind.STRING, expected));
        } while (accept(Kind.PUNCTUATION, ","));
        readPunctuation("]");
        return strings;
    }

    /** Reads a string, which {@code parser} gets with its variables expanded; see {@link Template#bindParser}. */
    <T> Function<Evaluation, T> readArgument(String expected, Function<String, T> parser) throws SieveSyntaxException {
        return bindParser(List.of(read(Kind.STRING, expected)), texts -> parser.apply(texts.getFirst()));
    }

    <T> Function<Evaluation, T> bindParser(List<Token> strings, Function<List<String>, T> parser)
            throws SieveSyntaxException {
        return Template.bindParser(toTemplates(strings), strings.getFirst(), parser);
    }

    boolean hasVariables(List<Token> strings) {
        return !Template.areConstant(toTemplates(strings));
    }

    private List<Template> toTemplates(List<Token> strings) {
        return strings.stream()
                .map(string -> new Template(string.text(), hasExtension("variables"), hasExtension("include")))
                .toList();
    }

    boolean isAtStringList() {
        return next.kind() == Kind.STRING || next.isPunctuation("[");
    }

    /** Returns the lower-case name of the variable that a command or test names. */
    String declareVariable(Token name) throws SieveSyntaxException {
        checkExtension(name, "variables");
        if (!name.text().matches((hasExtension("include") ? "(?i:global\\.)?" : "") + "[A-Za-z_]\\w*")) {
            throw name.createError("invalid variable name " + name.describe()
                    + "; use ASCII letters, digits and underscores, and do not start with a digit");
        }
        String lowerCaseName = name.text().toLowerCase(Locale.ROOT);
        if (variableNames.add(lowerCaseName) && variableNames.size() > SieveScript.MAX_VARIABLE_COUNT) {
            throw name.createError("a script must not have more than " + SieveScript.MAX_VARIABLE_COUNT + " variables");
        }
        return lowerCaseName;
    }

    /** Notes what is an error below feature level 5, and only a warning from then on. */
    void addWarning(SieveSyntaxException problem) {
        warning = warning == null ? problem : warning;
    }

    /** Returns the first warning. */
    @Nullable
    SieveSyntaxException getWarning() {
        return warning;
    }

    boolean hasExtension(String extension) {
        return extensions.contains(extension);
    }

    void enableExtension(Token name) throws SieveSyntaxException {
        if (Dialect.OUTBOUND_EXTENSIONS.contains(name.text())) {
            dialect.checkMaySendMail(name);
        }
        if (!dialect.listExtensions().contains(name.text())) {
            throw name.createError("the extension " + name.describe() + " is not supported; the supported ones are "
                    + String.join(", ", dialect.listExtensions()));
        }
        extensions.add(name.text());
    }

    void enableAllExtensions() {
        extensions.addAll(dialect.listExtensions());
    }

    void checkExtension(Token user, String extension) throws SieveSyntaxException {
        if (!extensions.contains(extension)) {
            throw user.createError(user.describe() + " needs an extension; add require \"" + extension
                    + "\"; at the start of the script");
        }
    }

    static void checkDepth(Token token, int depth) throws SieveSyntaxException {
        if (depth > SieveScript.MAX_NESTING_DEPTH) {
            throw token.createError("blocks and tests must not nest deeper than " + SieveScript.MAX_NESTING_DEPTH);
        }
    }
}
