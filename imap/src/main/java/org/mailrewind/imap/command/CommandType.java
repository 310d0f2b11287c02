package org.mailrewind.imap.command;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;

/** Every command, with the session state that it requires and its parser. */
@SuppressWarnings("ImmutableEnumChecker") // The parsers are stateless method references.
public enum CommandType {
    CAPABILITY(State.ANY, GeneralCommands::parseCapability),
    NOOP(State.ANY, GeneralCommands::parseNoop),
    LOGOUT(State.ANY, GeneralCommands::parseLogout),
    ID(State.ANY, GeneralCommands::parseId),
    STARTTLS(State.NOT_AUTHENTICATED, LoginCommands::parseStartTls),
    LOGIN(State.NOT_AUTHENTICATED, LoginCommands::parseLogin),
    AUTHENTICATE(State.NOT_AUTHENTICATED, LoginCommands::parseAuthenticate),
    ENABLE(State.AUTHENTICATED, GeneralCommands::parseEnable),
    NAMESPACE(State.AUTHENTICATED, GeneralCommands::parseNamespace),
    IDLE(State.AUTHENTICATED, GeneralCommands::parseIdle),
    SELECT(State.AUTHENTICATED, reader -> SelectCommand.parse(reader, false)),
    EXAMINE(State.AUTHENTICATED, reader -> SelectCommand.parse(reader, true)),
    CREATE(State.AUTHENTICATED, FolderCommands::parseCreate),
    DELETE(State.AUTHENTICATED, FolderCommands::parseDelete),
    RENAME(State.AUTHENTICATED, FolderCommands::parseRename),
    SUBSCRIBE(State.AUTHENTICATED, reader -> FolderCommands.parseSubscribe(reader, true)),
    UNSUBSCRIBE(State.AUTHENTICATED, reader -> FolderCommands.parseSubscribe(reader, false)),
    LIST(State.AUTHENTICATED, ListCommand::parseList),
    LSUB(State.AUTHENTICATED, ListCommand::parseLsub),
    STATUS(State.AUTHENTICATED, StatusCommand::parse),
    APPEND(State.AUTHENTICATED, AppendCommand::parse),
    GETQUOTA(State.AUTHENTICATED, QuotaCommands::parseGetQuota),
    GETQUOTAROOT(State.AUTHENTICATED, QuotaCommands::parseGetQuotaRoot),
    SETQUOTA(State.AUTHENTICATED, QuotaCommands::parseSetQuota),
    CHECK(State.SELECTED, GeneralCommands::parseNoop),
    UNSELECT(State.SELECTED, GeneralCommands::parseUnselect),
    CLOSE(State.SELECTED, ExpungeCommand::parseClose),
    EXPUNGE(State.SELECTED, reader -> ExpungeCommand.parse(reader, false)),
    UID_EXPUNGE(State.SELECTED, reader -> ExpungeCommand.parse(reader, true)),
    FETCH(State.SELECTED, reader -> FetchCommand.parse(reader, false)),
    UID_FETCH(State.SELECTED, reader -> FetchCommand.parse(reader, true)),
    SEARCH(State.SELECTED, reader -> SearchCommand.parse(reader, false)),
    UID_SEARCH(State.SELECTED, reader -> SearchCommand.parse(reader, true)),
    STORE(State.SELECTED, reader -> StoreCommand.parse(reader, false)),
    UID_STORE(State.SELECTED, reader -> StoreCommand.parse(reader, true)),
    COPY(State.SELECTED, reader -> TransferCommand.parseCopy(reader, false)),
    UID_COPY(State.SELECTED, reader -> TransferCommand.parseCopy(reader, true)),
    MOVE(State.SELECTED, reader -> TransferCommand.parseMove(reader, false)),
    UID_MOVE(State.SELECTED, reader -> TransferCommand.parseMove(reader, true));

    private enum State {
        ANY,
        NOT_AUTHENTICATED,
        AUTHENTICATED,
        SELECTED
    }

    private static final Map<String, CommandType> BY_NAME =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(CommandType::getWireName, type -> type));

    private final State requiredState;
    private final Function<CommandReader, Command> parser;

    CommandType(State requiredState, Function<CommandReader, Command> parser) {
        this.requiredState = requiredState;
        this.parser = parser;
    }

    /** Reads the command name that follows the tag. */
    public static CommandType read(CommandReader reader) {
        String name = reader.readName();
        if (name.equals("UID") && reader.accept(' ')) {
            name += " " + reader.readName();
        }
        CommandType type = BY_NAME.get(name);
        if (type == null) {
            throw ImapException.bad("Unknown command " + name);
        }
        return type;
    }

    boolean selectsFolder() {
        return this == SELECT || this == EXAMINE;
    }

    String getWireName() {
        return name().replace('_', ' ');
    }

    /** Reads the arguments that follow the name. */
    public Command parseArguments(CommandReader reader) {
        Command command = parser.apply(reader);
        reader.expectEnd();
        return command;
    }

    void checkState(Session session) {
        String problem = switch (requiredState) {
            case ANY -> null;
            case NOT_AUTHENTICATED -> session.isAuthenticated() ? "is not valid after login" : null;
            case AUTHENTICATED -> session.isAuthenticated() ? null : "needs a login first";
            case SELECTED -> session.findSelectedFolder() != null ? null : "needs a selected folder";
        };
        if (problem != null) {
            throw ImapException.bad(getWireName() + " " + problem);
        }
    }
}
