package org.mailrewind.imap.command;

import com.google.protobuf.ByteString;
import org.mailrewind.imap.session.MailboxAccess;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.login.Authenticator;
import org.mailrewind.login.Credentials;

/** STARTTLS, LOGIN and AUTHENTICATE PLAIN. */
final class LoginCommands {
    private LoginCommands() {}

    static Command parseStartTls(CommandReader reader) {
        return session -> {
            if (!session.getTransport().canStartTls()) {
                throw ImapException.bad("TLS is already active, or is not configured on this port");
            }
            session.getTransport().startTls(reader.getTag() + " OK Begin the TLS handshake\r\n");
            return null;
        };
    }

    static Command parseLogin(CommandReader reader) {
        reader.expect(' ');
        String login = reader.readString();
        reader.expect(' ');
        byte[] password = reader.readStringBytes();
        return session -> {
            checkPrivacy(session);
            return logIn(session, new Credentials("", login, ByteString.copyFrom(password)));
        };
    }

    static Command parseAuthenticate(CommandReader reader) {
        reader.expect(' ');
        String mechanism = reader.readName();
        String initialResponse = reader.accept(' ') ? reader.readAtom() : null;
        return session -> {
            if (!mechanism.equals("PLAIN")) {
                throw ImapException.no("Unsupported mechanism; use PLAIN");
            }
            checkPrivacy(session);
            if (initialResponse != null) {
                return authenticatePlain(session, initialResponse.equals("=") ? "" : initialResponse);
            }
            session.getWriter().writeLine("+ ");
            session.getWriter().flush();
            return authenticatePlain(session, reader.readContinuationLine());
        };
    }

    /** RFC 4616. A client cancels with {@code *}, which is not base64 and so gets the BAD that it expects. */
    private static String authenticatePlain(Session session, String base64) {
        Credentials credentials;
        try {
            credentials = Credentials.decodePlain(base64);
        } catch (IllegalArgumentException e) {
            throw ImapException.bad("Authentication cancelled, or the response is not base64");
        }
        return logIn(session, credentials);
    }

    private static void checkPrivacy(Session session) {
        if (!session.getTransport().allowsPlaintextLogin()) {
            throw ImapException.no("[PRIVACYREQUIRED] Use TLS before sending a password");
        }
    }

    private static String logIn(Session session, Credentials credentials) {
        Session.Services services = session.getServices();
        Authenticator.Result result = new Authenticator(services.client(), services.loginVerifier())
                .authenticate(credentials, session.getTransport().getClientAddress(), MailboxAccess::awaitResult);
        return switch (result) {
            case Authenticator.Accepted accepted -> {
                session.authenticate(accepted.login());
                yield "[CAPABILITY " + session.getCapabilities() + "] Logged in";
            }
            case Authenticator.Refusal refusal ->
                throw ImapException.no("[" + getResponseCode(refusal) + "] " + refusal.getMessage());
        };
    }

    private static String getResponseCode(Authenticator.Refusal refusal) {
        return switch (refusal) {
            case WRONG_CREDENTIALS -> "AUTHENTICATIONFAILED";
            case OTHER_IDENTITY -> "AUTHORIZATIONFAILED";
            case THROTTLED -> "UNAVAILABLE";
        };
    }
}
