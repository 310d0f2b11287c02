package org.mailrewind.managesieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.login.Authenticator;
import org.mailrewind.login.Credentials;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.security.BlockingConnection;
import org.mailrewind.sieve.UserScript;

/** One connection: its command loop, capabilities, TLS and login. */
final class Session {
    /** The minimum of RFC 5804 1.2. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

    private static final int MAX_WORD_BYTES_BEFORE_LOGIN = 4096;

    private final ManageSieveServer server;
    private final BlockingConnection connection;
    private final long startNs = System.nanoTime();

    /** Null until the client has logged in. */
    private @Nullable ScriptCommands scripts;

    private boolean open = true;

    Session(ManageSieveServer server, BlockingConnection connection) {
        this.server = server;
        this.connection = connection;
    }

    void serveCommands() throws IOException, InterruptedException {
        sendText(formatCapabilities());
        while (open) {
            try (MemoryBudget.Reservation memory =
                    MemoryBudget.PROCESS.openReservation(scripts == null ? Session.class : scripts.getAddress())) {
                sendText(answerNextCommand(memory));
            }
        }
    }

    private String answerNextCommand(MemoryBudget.Reservation memory) throws IOException, InterruptedException {
        try {
            if (!connection.awaitRequest(
                    scripts == null ? server.loginTimeout().minusNanos(System.nanoTime() - startNs) : IDLE_TIMEOUT)) {
                throw CommandException.createFatalError("TRYLATER", "The server is shutting down");
            }
            List<String> words = readWords(memory);
            // Some clients send a blank line after a literal.
            return words.isEmpty() ? "" : executeCommand(Command.parseWords(words), memory);
        } catch (CommandException e) {
            open = !e.endsSession();
            return e.formatResponse();
        } catch (SocketTimeoutException e) {
            open = false;
            return Responses.formatStatus("BYE", "", scripts == null ? "Login timeout" : "Idle timeout");
        }
    }

    private List<String> readWords(MemoryBudget.Reservation memory)
            throws IOException, InterruptedException, CommandException {
        return new CommandReader(
                        connection, scripts == null ? MAX_WORD_BYTES_BEFORE_LOGIN : ScriptSets.MAX_SCRIPT_BYTES, memory)
                .readWords();
    }

    private String executeCommand(Command command, MemoryBudget.Reservation memory)
            throws IOException, InterruptedException, CommandException {
        List<String> arguments = command.arguments();
        return switch (command.type()) {
            case AUTHENTICATE -> authenticateClient(arguments, memory);
            case CAPABILITY -> formatCapabilities();
            case NOOP ->
                Responses.formatStatus(
                        "OK", arguments.isEmpty() ? "" : "TAG " + Responses.formatString(arguments.getFirst()), "Done");
            case LOGOUT -> {
                open = false;
                yield Responses.formatOk("Logged out");
            }
            case STARTTLS -> {
                if (!canStartTls()) {
                    throw CommandException.createRefusal("", "STARTTLS is not available in this session");
                }
                connection.startTls(
                        Responses.formatOk("Begin the TLS handshake").getBytes(UTF_8));
                yield formatCapabilities();
            }
            default -> {
                if (scripts == null) {
                    throw CommandException.createRefusal("", "Log in first");
                }
                yield scripts.executeCommand(command, memory);
            }
        };
    }

    private String authenticateClient(List<String> arguments, MemoryBudget.Reservation memory)
            throws IOException, InterruptedException, CommandException {
        if (scripts != null) {
            throw CommandException.createRefusal("", "Already logged in");
        }
        if (!arguments.getFirst().equalsIgnoreCase("PLAIN")) {
            throw CommandException.createRefusal("", "Unsupported mechanism; use PLAIN");
        }
        if (!connection.allowsPlaintextLogin()) {
            throw CommandException.createRefusal("ENCRYPT-NEEDED", "Use TLS before sending a password");
        }
        List<String> response = arguments.subList(1, arguments.size());
        if (response.isEmpty()) {
            sendText("\"\"\r\n");
            response = readWords(memory);
        }
        return switch (verifyResponse(String.join(" ", response))) {
            case Authenticator.Accepted accepted -> {
                scripts = new ScriptCommands(server, accepted.login(), connection.getClientAddress());
                yield Responses.formatOk("Logged in");
            }
            case Authenticator.Refusal refusal ->
                throw CommandException.createRefusal(
                        refusal == Authenticator.Refusal.THROTTLED ? "TRYLATER" : "", refusal.getMessage());
        };
    }

    private Authenticator.Result verifyResponse(String base64) throws CommandException {
        try {
            return server.authenticator()
                    .authenticate(
                            Credentials.decodePlain(base64), connection.getClientAddress(), CompletableFuture::join);
        } catch (IllegalArgumentException e) {
            throw CommandException.createRefusal("", "Authentication cancelled, or the response is not base64");
        } catch (CompletionException e) {
            throw ScriptCommands.createUnavailableError();
        }
    }

    private boolean canStartTls() {
        return scripts == null && connection.canStartTls();
    }

    private String formatCapabilities() {
        return formatCapability("IMPLEMENTATION", "Mailrewind")
                + formatCapability("VERSION", "1.0")
                + formatCapability("SIEVE", String.join(" ", UserScript.listExtensions(server.hasRelay())))
                + formatCapability(
                        "MAXREDIRECTS", Integer.toString(server.hasRelay() ? UserScript.MAX_REDIRECT_COUNT : 0))
                + formatCapability("SASL", connection.allowsPlaintextLogin() ? "PLAIN" : "")
                + (scripts == null ? "" : formatCapability("OWNER", scripts.getAddress()))
                + (canStartTls() ? "\"STARTTLS\"\r\n" : "")
                + Responses.formatOk("Ready");
    }

    private static String formatCapability(String name, String value) {
        return '"' + name + "\" " + Responses.formatString(value) + "\r\n";
    }

    private void sendText(String text) throws IOException, InterruptedException {
        connection.writeBytes(text.getBytes(UTF_8));
    }
}
