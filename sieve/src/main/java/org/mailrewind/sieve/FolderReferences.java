package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mailrewind.sieve.Token.Kind;

/** The folder names in a script's source. */
public final class FolderReferences {
    private static final Pattern LINE_START = Pattern.compile("^\uFEFF?|(?<=\n)|(?<=\r)(?!\n)");
    private static final Pattern QUOTED_STRING = Pattern.compile("(?s)\"(?:[^\"\\\\]++|\\\\.)*+\"");

    /** The names of one {@code fileinto} or {@code mailboxexists}. */
    private record Reference(List<Token> names, Token firstToken) {}

    private final String source;
    private final List<Reference> references = new ArrayList<>();
    private final List<String> assignedValues = new ArrayList<>();
    private final TokenReader reader;

    public FolderReferences(String source) throws SieveSyntaxException {
        this.source = source;
        reader = new TokenReader(source, Dialect.USER);
        while (reader.peek().kind() != Kind.END) {
            Token token = reader.read(reader.peek().kind(), "a token");
            switch (token.kind() == Kind.IDENTIFIER ? token.text() : "") {
                case "require" -> {
                    for (Token extension : reader.readStringList("an extension name in quotes")) {
                        reader.enableExtension(extension);
                    }
                }
                case "fileinto" -> readFileInto();
                case "mailboxexists" -> readNames();
                case "set" -> readSet();
                default -> {}
            }
        }
    }

    private void readFileInto() throws SieveSyntaxException {
        while (reader.peek().kind() == Kind.TAG && !reader.peek().text().equals(FolderNamespace.TAG)) {
            if (reader.read(Kind.TAG, "a tag").text().equals(":flags")) {
                reader.readStringList("a flag in quotes");
            }
        }
        readNames();
    }

    private void readNames() throws SieveSyntaxException {
        Token firstToken = reader.peek();
        if (reader.isAtStringList()) {
            references.add(new Reference(reader.readStringList("a folder name in quotes"), firstToken));
        }
    }

    private void readSet() throws SieveSyntaxException {
        while (reader.peek().kind() == Kind.TAG) {
            reader.read(Kind.TAG, "a modifier");
        }
        reader.read(Kind.STRING, "a variable name in quotes");
        assignedValues.add(reader.read(Kind.STRING, "a value in quotes").text());
    }

    /** Returns the folder arguments, with their variables unexpanded. */
    public Stream<String> streamNames() {
        return references.stream()
                .flatMap(reference -> reference.names.stream())
                .map(Token::text);
    }

    /** Returns the values of {@code set} commands, which may be folder names too. */
    public Stream<String> streamAssignedValues() {
        return assignedValues.stream();
    }

    /** Returns the source with constant names translated. Names with variables get the tag that translates them in each run. */
    public String translateSource(FolderNamespace namespace) {
        if (namespace == FolderNamespace.SLASH) {
            return source;
        }
        int[] lineStarts =
                LINE_START.matcher(source).results().mapToInt(MatchResult::end).toArray();
        StringBuilder translated = new StringBuilder(source);
        for (Reference reference : references.reversed()) {
            if (reader.hasVariables(reference.names)) {
                translated.insert(
                        getOffset(reference.firstToken, lineStarts),
                        FolderNamespace.TAG + " " + quoteString(namespace.getTagValue()) + " ");
                continue;
            }
            for (Token name : reference.names.reversed()) {
                Matcher literal = QUOTED_STRING.matcher(source).region(getOffset(name, lineStarts), source.length());
                String newName = namespace.translateName(name.text());
                if (!newName.equals(FolderNamespace.SLASH.translateName(name.text())) && literal.lookingAt()) {
                    translated.replace(literal.start(), literal.end(), quoteString(newName));
                }
            }
        }
        return translated.toString();
    }

    private static int getOffset(Token token, int[] lineStarts) {
        return lineStarts[token.line() - 1] + token.column() - 1;
    }

    private static String quoteString(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}
