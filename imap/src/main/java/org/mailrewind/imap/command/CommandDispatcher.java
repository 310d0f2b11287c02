package org.mailrewind.imap.command;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.login.Login;
import org.mailrewind.model.OverloadedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads, runs and completes commands. It is the one place that turns failures into responses. Thread-safe. */
public final class CommandDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(CommandDispatcher.class);
    private static final int MAX_COMMAND_BYTES = 1 << 20;
    /** Holds the largest ID command that RFC 2971 permits. */
    private static final int MAX_COMMAND_BYTES_BEFORE_LOGIN = 64 * 1024;

    private static final int MAX_DONE_LINE_BYTES = 1024;

    private record TimerKey(String command, String status) {}

    private final MeterRegistry registry;
    private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();

    public CommandDispatcher(MeterRegistry registry) {
        this.registry = registry;
    }

    /** Blocks until the next command, or the DONE of an IDLE, has been read and answered. */
    public void executeNextCommand(Session session) {
        if (session.isAuthenticated()) {
            session.getMailbox().beginCommand();
        }
        try {
            if (session.getIdleWatcher().isIdling()) {
                finishIdle(session);
            } else {
                int maxBytes = session.isAuthenticated() ? MAX_COMMAND_BYTES : MAX_COMMAND_BYTES_BEFORE_LOGIN;
                executeCommand(session, new CommandReader(session.getTransport(), maxBytes, session.usesUtf8Names()));
            }
        } catch (RuntimeException e) {
            session.close(classifyFailure(session, e).getText());
        }
    }

    /** Lets an idling session report changes. */
    public void handleWakeUp(Session session) {
        try {
            session.getIdleWatcher().handleWakeUp();
        } catch (RuntimeException e) {
            session.close(classifyFailure(session, e).getText());
        }
    }

    private void executeCommand(Session session, CommandReader reader) {
        long startNanos = System.nanoTime();
        CommandType type = null;
        String status = "OK";
        try {
            reader.readTag();
            type = CommandType.read(reader);
            reader.checkCommandSize();
            type.checkState(session);
            boolean checksLogin = session.isAuthenticated() && type != CommandType.LOGOUT;
            Command command = type.parseArguments(reader);
            String text = command.execute(session);
            if (checksLogin) {
                session.getMailbox().checkLoginAfterCommand();
            }
            if (text != null) {
                completeCommand(session, reader, command, text);
            }
        } catch (RuntimeException e) {
            ImapException failure = checkLoginAfterFailure(session, classifyFailure(session, e));
            status = failure.getStatus().name();
            if (type != null && type.selectsFolder() && failure.getStatus() != ImapException.Status.BYE) {
                // Commands that the client has pipelined must not run in the previous folder.
                SelectCommand.closeFolder(session);
            }
            failCommand(session, reader, failure);
        }
        timers.computeIfAbsent(
                        new TimerKey(type == null ? "UNKNOWN" : type.name(), status),
                        key -> registry.timer(
                                "mailrewind.imap.commands", "command", key.command(), "status", key.status()))
                .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    }

    /** Returns a BYE if the login has been revoked, which a command that the front-end refuses would never notice. */
    private static ImapException checkLoginAfterFailure(Session session, ImapException failure) {
        try {
            if (session.isAuthenticated() && failure.getStatus() != ImapException.Status.BYE) {
                session.getMailbox().checkLoginAfterCommand();
            }
            return failure;
        } catch (ImapException revocation) {
            return revocation;
        }
    }

    private static void completeCommand(Session session, CommandReader reader, Command command, String text) {
        SelectedFolder folder = session.findSelectedFolder();
        // Changes left from an earlier command are reported only together with those since.
        if (folder != null && command.reportsChanges() && session.getMailbox().hasSynchronizedFolder()) {
            folder.reportChanges(command.allowsExpunges());
        }
        if (folder != null && (folder.needsHighestModseq() || command.reportsHighestModseq(session))) {
            // Clients give priority to the code of the completion, which can hold only one.
            if (text.startsWith("[")) {
                folder.writeHighestModseq();
            } else {
                text = "[HIGHESTMODSEQ " + folder.getReportedModseq() + "] " + text;
            }
        }
        session.getWriter().writeOk(reader.getTag(), text);
    }

    private static void failCommand(Session session, CommandReader reader, ImapException failure) {
        if (failure.getStatus() == ImapException.Status.BYE
                || session.getWriter().isInsideResponse()) {
            session.close(failure.getText());
            return;
        }
        SelectedFolder folder = session.findSelectedFolder();
        if (folder != null && folder.needsHighestModseq()) {
            folder.writeHighestModseq();
        }
        session.getWriter().writeStatus(reader.getTag(), failure.getStatus().name(), failure.getText());
        discardRest(session, reader);
    }

    /** Sends the completion first, because the client may never send the rest of its command. */
    private static void discardRest(Session session, CommandReader reader) {
        session.getWriter().flush();
        // Twice the limit, so that an email that is somewhat too large costs the client no connection.
        long maxDiscardBytes = session.isAuthenticated()
                ? 2L * Math.max(MAX_COMMAND_BYTES, session.getServices().maxAppendBytes())
                : MAX_COMMAND_BYTES_BEFORE_LOGIN;
        if (!reader.discardRest(maxDiscardBytes)) {
            session.close("[TOOBIG] Literal is too large to skip");
        }
    }

    private static void finishIdle(Session session) {
        CommandReader reader = new CommandReader(session.getTransport(), MAX_DONE_LINE_BYTES, false);
        String tag = session.getIdleWatcher().stop();
        if (reader.readWholeLine().strip().equalsIgnoreCase("DONE")) {
            session.getWriter().writeOk(tag, "Done");
        } else {
            session.getWriter().writeStatus(tag, "BAD", "Expected DONE");
        }
        discardRest(session, reader);
    }

    /**
     * A tagged NO tells the client that nothing was applied, and clients then drop a queued action. So a command that
     * may have written, or whose write timed out, ends with BYE, after which clients retry.
     */
    private static ImapException classifyFailure(Session session, RuntimeException exception) {
        ImapException failure = switch (exception) {
            case ImapException known -> known;
            case RefusedException refusal -> translateRefusal(refusal);
            case OverloadedException _ -> ImapException.no("[UNAVAILABLE] Server is short of memory; try again");
            case UnavailableException _ -> ImapException.no("[UNAVAILABLE] The mailbox is not reachable; try again");
            default -> {
                LOG.error("IMAP command from {} failed", session.getTransport().getClientAddress(), exception);
                yield ImapException.bye("[UNAVAILABLE] Internal error; connect again");
            }
        };
        boolean mayHaveWritten =
                session.isAuthenticated() && session.getMailbox().mayHaveWritten();
        if (failure.getStatus() != ImapException.Status.BYE && mayHaveWritten) {
            return ImapException.bye("[UNAVAILABLE] The command may not have completed; connect again and retry");
        }
        return failure;
    }

    private static ImapException translateRefusal(RefusedException refusal) {
        String code = switch (refusal.getCode()) {
            case FAILURE_CODE_NO_SUCH_MAILBOX -> null;
            case FAILURE_CODE_NO_SUCH_FOLDER -> "NONEXISTENT";
            case FAILURE_CODE_NO_SUCH_DESTINATION -> "TRYCREATE";
            case FAILURE_CODE_NO_SUCH_EMAIL -> "EXPUNGEISSUED";
            case FAILURE_CODE_ALREADY_EXISTS -> "ALREADYEXISTS";
            case FAILURE_CODE_NOT_PERMITTED, FAILURE_CODE_INVALID_ARGUMENT -> "CANNOT";
            case FAILURE_CODE_OVER_QUOTA -> "OVERQUOTA";
            case FAILURE_CODE_LIMIT_EXCEEDED -> "LIMIT";
            case FAILURE_CODE_DAMAGED_EMAIL -> "CORRUPTION";
            default -> "UNAVAILABLE";
        };
        return code == null
                ? ImapException.bye(Login.REVOCATION_MESSAGE)
                : ImapException.no("[" + code + "] " + refusal.getMessage());
    }
}
