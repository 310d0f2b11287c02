package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.sieve.Token.Kind;

/** Compiles the commands of a script by recursive descent. */
final class CommandCompiler {
    private final TokenReader reader;
    private final TestCompiler tests;
    private final Set<String> includedNames = new HashSet<>();
    private boolean hasOutboundAction;

    CommandCompiler(TokenReader reader, TestCompiler tests) {
        this.reader = reader;
        this.tests = tests;
    }

    List<Command> compileScript() throws SieveSyntaxException {
        while (reader.accept(Kind.IDENTIFIER, "require")) {
            for (Token extension : reader.readStringList("an extension name in quotes")) {
                reader.enableExtension(extension);
            }
            reader.readPunctuation(";");
        }
        List<Command> commands = compileCommands(0);
        reader.read(Kind.END, "a command");
        return commands;
    }

    Set<String> getIncludedNames() {
        return Set.copyOf(includedNames);
    }

    boolean hasOutboundAction() {
        return hasOutboundAction;
    }

    private List<Command> compileCommands(int depth) throws SieveSyntaxException {
        List<Command> commands = new ArrayList<>();
        while (reader.peek().kind() != Kind.END && !reader.peek().isPunctuation("}")) {
            if (reader.accept(Kind.IDENTIFIER, "if")) {
                commands.add(compileIf(depth + 1));
            } else {
                commands.add(compileAction(reader.read(Kind.IDENTIFIER, "a command")));
                reader.readPunctuation(";");
            }
        }
        return List.copyOf(commands);
    }

    private Command compileIf(int depth) throws SieveSyntaxException {
        List<Command.Branch> branches = new ArrayList<>();
        do {
            branches.add(new Command.Branch(tests.compileTest(depth), compileBlock(depth)));
        } while (reader.accept(Kind.IDENTIFIER, "elsif"));
        if (reader.accept(Kind.IDENTIFIER, "else")) {
            branches.add(new Command.Branch(_ -> true, compileBlock(depth)));
        }
        return new Command.If(List.copyOf(branches));
    }

    private List<Command> compileBlock(int depth) throws SieveSyntaxException {
        reader.readPunctuation("{");
        List<Command> block = compileCommands(depth);
        reader.readPunctuation("}");
        return block;
    }

    private Command compileAction(Token name) throws SieveSyntaxException {
        return switch (name.text()) {
            case "stop" -> new Command.Stop();
            case "discard" -> new Command.Discard();
            case "keep", "fileinto" -> compileFileInto(name);
            case "set" -> compileSet(name);
            case "setflag" -> compileChangeFlags(name, FlagOperation.FLAG_OPERATION_REPLACE);
            case "addflag" -> compileChangeFlags(name, FlagOperation.FLAG_OPERATION_ADD);
            case "removeflag" -> compileChangeFlags(name, FlagOperation.FLAG_OPERATION_REMOVE);
            case "require" -> throw name.createError("'require' must come before all other commands");
            case "elsif", "else" -> throw name.createError(name.describe() + " must follow an 'if' or 'elsif' block");
            case "redirect", "reject", "ereject", "vacation" -> {
                hasOutboundAction = true;
                yield OutboundCompiler.compileCommand(reader, name);
            }
            case "include" -> compileInclude(name);
            case "global" -> compileGlobal(name);
            case "return" -> {
                reader.checkExtension(name, "include");
                yield new Command.Return();
            }
            default ->
                throw name.createError(
                        "unknown command " + name.describe() + "; the commands are if, keep, fileinto, discard, stop, "
                                + (reader.getDialect() == Dialect.USER ? "redirect, reject, vacation, " : "")
                                + (reader.getDialect() == Dialect.SITE_FILTER ? "" : "include, return, global, ")
                                + "set, setflag, addflag and removeflag");
        };
    }

    private Command compileInclude(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "include");
        Set<String> tags = new HashSet<>();
        while (reader.peek().kind() == Kind.TAG) {
            Token tag = reader.read(Kind.TAG, "a tag");
            if (!Set.of(":personal", ":global", ":once", ":optional").contains(tag.text())) {
                throw tag.createError("'include' does not take " + tag.describe());
            }
            if (!tags.add(tag.text()) || tags.containsAll(List.of(":personal", ":global"))) {
                throw tag.createError("'include' takes each tag once, and only one of :personal and :global");
            }
        }
        Token script = reader.read(Kind.STRING, "a script name in quotes");
        if (reader.hasVariables(List.of(script))) {
            throw script.createError("the name of an included script must not contain a variable");
        }
        if (tags.contains(":global")) {
            if (!tags.contains(":optional")) {
                throw script.createError("this server has no global scripts; store " + script.describe()
                        + " in the mailbox, and remove :global");
            }
            return new Command.If(List.of());
        }
        includedNames.add(script.text());
        return new Command.Include(script.text(), tags.contains(":once"), tags.contains(":optional"));
    }

    private Command compileGlobal(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "include");
        List<String> variables = new ArrayList<>();
        for (Token variable : reader.readStringList("a variable name in quotes")) {
            variables.add(reader.declareVariable(variable));
            if (variables.getLast().startsWith(Variables.GLOBAL_PREFIX)) {
                throw variable.createError("'global' takes names without a namespace, found " + variable.describe());
            }
        }
        return new Command.DeclareGlobals(List.copyOf(variables));
    }

    private Command compileFileInto(Token name) throws SieveSyntaxException {
        boolean isKeep = name.text().equals("keep");
        if (!isKeep) {
            reader.checkExtension(name, "fileinto");
        }
        Set<String> tags = new HashSet<>();
        Function<Evaluation, FlagSet> flags = Evaluation::getFlags;
        while (reader.peek().kind() == Kind.TAG
                && (isKeep || !reader.peek().text().equals(FolderNamespace.TAG))) {
            Token tag = reader.read(Kind.TAG, "a tag");
            if (!tags.add(tag.text())) {
                throw tag.createError(tag.describe() + " is given twice");
            } else if (tag.text().equals(":flags")) {
                reader.checkExtension(tag, "imap4flags");
                flags = reader.bindParser(reader.readStringList("a flag in quotes"), FlagLists::parseFlags);
            } else if (!isKeep && tag.text().equals(":create")) {
                reader.checkExtension(tag, "mailbox");
            } else if (!isKeep && tag.text().equals(":copy")) {
                reader.checkExtension(tag, "copy");
            } else {
                throw tag.createError(name.describe() + " does not take " + tag.describe());
            }
        }
        Function<Evaluation, String> folder = isKeep ? _ -> FolderNames.INBOX : readFolder();
        return new Command.FileInto(folder, flags, tags.contains(":create"), tags.contains(":copy"));
    }

    private Function<Evaluation, String> readFolder() throws SieveSyntaxException {
        FolderNamespace namespace = FolderNamespace.readTag(reader);
        Token folder = reader.peek();
        return reader.readArgument("a folder name in quotes", name -> {
            try {
                return FolderNames.validate(namespace.translateName(name));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("invalid folder " + folder.describe() + ": " + e.getMessage(), e);
            }
        });
    }

    private Command compileChangeFlags(Token name, FlagOperation operation) throws SieveSyntaxException {
        reader.checkExtension(name, "imap4flags");
        List<Token> flags = reader.readStringList("a flag in quotes");
        String variable = null;
        if (flags.size() == 1 && reader.isAtStringList()) {
            variable = reader.declareVariable(flags.getFirst());
            flags = reader.readStringList("a flag in quotes");
        }
        return new Command.ChangeFlags(operation, variable, reader.bindParser(flags, FlagLists::parseFlags));
    }

    private Command compileSet(Token name) throws SieveSyntaxException {
        reader.checkExtension(name, "variables");
        Set<Modifier> modifiers = EnumSet.noneOf(Modifier.class);
        while (reader.peek().kind() == Kind.TAG) {
            Token tag = reader.read(Kind.TAG, "a modifier");
            Modifier modifier = Arrays.stream(Modifier.values())
                    .filter(candidate -> tag.text().equalsIgnoreCase(":" + candidate.name()))
                    .findFirst()
                    .orElseThrow(() -> tag.createError("'set' does not take " + tag.describe()));
            if (modifiers.stream().anyMatch(other -> other.precedence == modifier.precedence)) {
                throw tag.createError(tag.describe() + " conflicts with an earlier modifier");
            }
            if (modifier == Modifier.QUOTEREGEX) {
                reader.checkExtension(tag, "regex");
            }
            modifiers.add(modifier);
        }
        String variable = reader.declareVariable(reader.read(Kind.STRING, "a variable name in quotes"));
        return new Command.SetVariable(variable, reader.readArgument("a value in quotes", text -> {
            String value = text;
            for (Modifier modifier : modifiers) {
                value = modifier.apply(value);
            }
            return value;
        }));
    }
}
