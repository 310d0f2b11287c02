package org.mailrewind.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.Durations;
import org.mailrewind.bench.BenchCommand;
import org.mailrewind.bench.DemoCommand;
import org.mailrewind.cli.api.ApiException;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.output.Text;
import org.mailrewind.server.config.ByteSize;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The options that every command takes, and the mapping from failures to messages and exit statuses. */
@Command(
        name = "mailrewind",
        description = "A clustered IMAP and SMTP mail store that operators can undo.",
        versionProvider = RootCommand.VersionProvider.class)
public final class RootCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommands.class,
            ServerCommand.class,
            DiskCommands.class,
            BackupCommands.class,
            MailboxCommands.class,
            AliasCommands.class,
            FilterCommands.class,
            SieveCommands.class,
            SnapshotCommands.class,
            IncidentCommands.class,
            UndoCommands.class,
            NoticeCommands.class,
            OperationCommands.class,
            MessageCommands.class,
            AuditCommands.class,
            CertificateCommands.class,
            TokenCommands.class,
            BenchCommand.class,
            CompletionCommand.class);

    @Option(
            names = "--cluster",
            scope = ScopeType.INHERIT,
            paramLabel = "PATH",
            description =
                    "A local cluster's directory or a client configuration file. Default: $MAILREWIND_CLUSTER, then ./.mailrewind.")
    @Nullable
    Path cluster;

    @Option(
            names = "--json",
            scope = ScopeType.INHERIT,
            description = "Print one JSON object. Progress goes to standard error.")
    boolean json;

    @Option(
            names = "--retry-timeout",
            scope = ScopeType.INHERIT,
            paramLabel = "DURATION",
            description = "How long a request is retried while the cluster is unavailable. Default: 60s.")
    Duration retryTimeout = Duration.ofSeconds(60);

    @Option(
            names = {"-h", "--help"},
            scope = ScopeType.INHERIT,
            usageHelp = true,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    /**
     * Creates the parser for {@code arguments}. If they name a subcommand, the parser has only that one, because
     * reflection over all of them takes longer than most commands run.
     */
    public static CommandLine createCommandLine(String... arguments) {
        CommandLine root = new CommandLine(new RootCommand());
        selectSubcommands(root.getCommandSpec(), arguments).forEach(root::addSubcommand);
        return root.registerConverter(Duration.class, text -> convertValue(Durations::parseDuration, text))
                .registerConverter(ByteSize.class, text -> convertValue(ByteSize::parse, text))
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setAllowSubcommandsAsOptionParameters(true)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(32)
                .setParameterExceptionHandler(RootCommand::reportUsageError)
                .setExecutionExceptionHandler(
                        (failure, commandLine, result) -> reportFailure(failure, commandLine, result.originalArgs()));
    }

    Path getClusterPath() {
        String variable = System.getenv().getOrDefault("MAILREWIND_CLUSTER", "");
        return cluster != null ? cluster : Path.of(variable.isEmpty() ? ".mailrewind" : variable);
    }

    private static List<Class<?>> selectSubcommands(CommandSpec root, String[] arguments) {
        int index = 0;
        while (index < arguments.length) {
            OptionSpec option = root.optionsMap().get(arguments[index]);
            if (option == null || option.usageHelp()) {
                break;
            }
            index += 1 + option.arity().min();
        }
        String name = index < arguments.length ? arguments[index] : "";
        for (Class<?> type : SUBCOMMANDS) {
            // The completion script describes every subcommand.
            if (type != CompletionCommand.class
                    && type.getAnnotation(Command.class).name().equals(name)) {
                return List.of(type);
            }
        }
        return SUBCOMMANDS;
    }

    private static <T> T convertValue(Function<String, T> parser, String text) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static int reportUsageError(ParameterException error, String[] arguments) {
        CommandLine commandLine = error.getCommandLine();
        printError(commandLine, Json.createObject().put("error", error.getMessage()), List.of(arguments));
        UnmatchedArgumentException.printSuggestions(error, commandLine.getErr());
        if (commandLine.getSubcommands().isEmpty()) {
            commandLine
                    .getErr()
                    .println("Run `" + commandLine.getCommandSpec().qualifiedName() + " --help` for its options.");
        } else {
            // The failed parser may lack the subcommands that were not named.
            (commandLine.getParent() == null ? createCommandLine() : commandLine).usage(commandLine.getErr());
        }
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine commandLine, List<String> arguments) {
        Exception cause = failure instanceof UncheckedIOException unchecked
                ? Objects.requireNonNull(unchecked.getCause())
                : failure;
        String message = switch (cause) {
            case NoSuchFileException e -> e.getFile() + " does not exist; check the path";
            case AccessDeniedException e -> "permission denied for " + e.getFile() + "; check its owner and mode";
            case FileAlreadyExistsException e -> e.getFile() + " already exists; remove it or choose another path";
            case IOException e when e.getMessage() != null -> e.getMessage();
            default -> {
                cause.printStackTrace(commandLine.getErr());
                yield "internal error: " + cause;
            }
        };
        printError(
                commandLine,
                cause instanceof ApiException api
                        ? api.getBody()
                        : Json.createObject().put("error", message),
                arguments);
        return ExitCode.SOFTWARE;
    }

    private static void printError(CommandLine commandLine, ObjectNode error, List<String> arguments) {
        commandLine
                .getErr()
                .println("mailrewind: " + Text.escapeLines(error.path("error").asText()));
        if (arguments.contains("--json")) {
            commandLine.getOut().println(error);
        }
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = RootCommand.class.getPackage().getImplementationVersion();
            return new String[] {"mailrewind " + Objects.requireNonNullElse(version, "(unpackaged)")};
        }
    }
}
