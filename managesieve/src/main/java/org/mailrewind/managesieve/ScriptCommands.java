package org.mailrewind.managesieve;

import static java.util.stream.Collectors.joining;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.PutScript;
import org.mailrewind.client.proto.RenameScript;
import org.mailrewind.login.Login;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.sieve.ScriptChecker;
import org.mailrewind.sieve.SieveSyntaxException;

/** The commands that read and change the scripts of a session's mailbox (RFC 5804 2.5 to 2.12). */
final class ScriptCommands implements ScriptChecker.StoredScripts<CommandException> {
    private final ManageSieveServer server;
    private final Login login;
    private final String clientAddress;

    ScriptCommands(ManageSieveServer server, Login login, InetAddress clientAddress) {
        this.server = server;
        this.login = login;
        this.clientAddress = clientAddress.getHostAddress();
    }

    static CommandException createUnavailableError() {
        return CommandException.createRefusal("TRYLATER", "The mailbox is unavailable; try again later");
    }

    String getAddress() {
        return login.getAddress();
    }

    /** Returns the whole response. {@code memory} lasts until it has been sent. */
    String executeCommand(Command command, MemoryBudget.Reservation memory) throws CommandException {
        List<String> arguments = command.arguments();
        MailboxRequest.Builder request = MailboxRequest.newBuilder();
        String data = "";
        String warning = "";
        switch (command.type()) {
            case LISTSCRIPTS -> data = formatScriptList(listScripts());
            case GETSCRIPT -> {
                data = Responses.formatLiteral(readSource(arguments.getFirst())) + "\r\n";
                if (!memory.tryGrow(4L * data.length())) {
                    throw createUnavailableError();
                }
            }
            case HAVESPACE -> checkSpace(arguments.getFirst(), arguments.getLast());
            case CHECKSCRIPT -> warning = checkSyntax("", arguments.getFirst());
            case PUTSCRIPT -> {
                warning = checkSyntax(arguments.getFirst(), arguments.getLast());
                sendRequest(request.setPutScript(
                        PutScript.newBuilder().setName(arguments.getFirst()).setSource(arguments.getLast())));
            }
            case SETACTIVE -> sendRequest(request.setActivateScript(arguments.getFirst()));
            case DELETESCRIPT -> sendRequest(request.setDeleteScript(arguments.getFirst()));
            case RENAMESCRIPT ->
                sendRequest(request.setRenameScript(
                        RenameScript.newBuilder().setName(arguments.getFirst()).setNewName(arguments.getLast())));
            default -> throw new IllegalArgumentException(command.type() + " is not a script command");
        }
        return data
                + (warning.isEmpty() ? Responses.formatOk("Done") : Responses.formatStatus("OK", "WARNINGS", warning));
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return server.authenticator().client().getFeatureLevel();
    }

    @Override
    public String readSource(String name) throws CommandException {
        return sendRequest(MailboxRequest.newBuilder().setGetScript(name)).getScriptSource();
    }

    @Override
    public ScriptSet listScripts() throws CommandException {
        return sendRequest(MailboxRequest.newBuilder().setListScripts(true)).getScripts();
    }

    private static String formatScriptList(ScriptSet scripts) {
        return scripts.getScriptsList().stream()
                .map(ScriptEntry::getName)
                .map(name ->
                        Responses.formatString(name) + (name.equals(scripts.getActiveName()) ? " ACTIVE\r\n" : "\r\n"))
                .collect(joining());
    }

    private void checkSpace(String name, String sizeText) throws CommandException {
        long sizeBytes;
        try {
            ScriptSets.validateName(name);
            sizeBytes = Integer.toUnsignedLong(Integer.parseUnsignedInt(sizeText));
        } catch (IllegalArgumentException e) {
            throw CommandException.createRefusal("", "Expected a valid script name and a size in bytes");
        }
        ScriptSet scripts = listScripts();
        ScriptEntry replaced = ScriptSets.findScript(scripts, name);
        long extraBytes = sizeBytes - (replaced == null ? 0 : replaced.getSizeBytes());
        if (sizeBytes > ScriptSets.MAX_SCRIPT_BYTES) {
            throw CommandException.createRefusal(
                    "QUOTA/MAXSIZE", "A script must not exceed " + ScriptSets.MAX_SCRIPT_BYTES + " bytes");
        }
        if (replaced == null && scripts.getScriptsCount() >= ScriptSets.MAX_SCRIPT_COUNT) {
            throw CommandException.createRefusal(
                    "QUOTA/MAXSCRIPTS", "A mailbox can have " + ScriptSets.MAX_SCRIPT_COUNT + " scripts");
        }
        if (extraBytes > 0 && ScriptSets.sumSizeBytes(scripts) + extraBytes > ScriptSets.MAX_TOTAL_BYTES) {
            throw CommandException.createRefusal(
                    "QUOTA", "A mailbox's scripts must not exceed " + ScriptSets.MAX_TOTAL_BYTES + " bytes together");
        }
    }

    /** Returns a warning, or the empty string. */
    private String checkSyntax(String name, String source) throws CommandException {
        try {
            return ScriptChecker.checkUserScript(getAddress(), name, source, server.hasRelay(), this);
        } catch (SieveSyntaxException | MemoryMeter.LimitExceededException e) {
            // Roundcube's editor marks the line of an error that has "line N:".
            String message = String.valueOf(e.getMessage()).replaceFirst(", column", ": column");
            throw CommandException.createRefusal("", message);
        } catch (OverloadedException e) {
            throw createUnavailableError();
        }
    }

    private MailboxResponse sendRequest(MailboxRequest.Builder request) throws CommandException {
        try {
            return server.authenticator()
                    .client()
                    .call(request.setAddress(login.getAddress())
                            .setLoginEpoch(login.getEpoch())
                            .setClientAddress(clientAddress)
                            .build())
                    .join();
        } catch (CompletionException e) {
            throw classifyFailure(e, request);
        }
    }

    static CommandException classifyFailure(CompletionException failure, MailboxRequest.Builder request) {
        if (!(failure.getCause() instanceof RefusedException refusal)
                || refusal.getCode() == FailureCode.FAILURE_CODE_INTERNAL) {
            // NO would tell the client that nothing has changed.
            return request.hasListScripts() || request.hasGetScript()
                    ? createUnavailableError()
                    : CommandException.createFatalError(
                            "TRYLATER", "The mailbox is unavailable, and the change may have been applied");
        }
        String message = String.valueOf(refusal.getMessage());
        return switch (refusal.getCode()) {
            case FAILURE_CODE_NO_SUCH_MAILBOX -> CommandException.createFatalError("", Login.REVOCATION_MESSAGE);
            case FAILURE_CODE_NO_SUCH_SCRIPT -> CommandException.createRefusal("NONEXISTENT", message);
            case FAILURE_CODE_NOT_PERMITTED ->
                CommandException.createRefusal(request.hasDeleteScript() ? "ACTIVE" : "", message);
            case FAILURE_CODE_ALREADY_EXISTS -> CommandException.createRefusal("ALREADYEXISTS", message);
            case FAILURE_CODE_LIMIT_EXCEEDED -> CommandException.createRefusal("QUOTA/MAXSCRIPTS", message);
            case FAILURE_CODE_OVER_QUOTA -> CommandException.createRefusal("QUOTA", message);
            case FAILURE_CODE_INVALID_ARGUMENT -> CommandException.createRefusal("", message);
            default -> CommandException.createRefusal("TRYLATER", message);
        };
    }
}
