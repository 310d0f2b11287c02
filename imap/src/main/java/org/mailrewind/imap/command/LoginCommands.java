package org.mailrewind.imap.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import org.mailrewind.imap.session.Login;
import org.mailrewind.imap.session.MailboxAccess;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.model.Address;
import org.mailrewind.security.LoginVerifier;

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
            return logIn(session, login, password);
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
        String[] fields;
        try {
            // ISO-8859-1 keeps the password's bytes, which an imported hash can have in any encoding.
            fields = new String(Base64.getDecoder().decode(base64), ISO_8859_1).split("\0", -1);
        } catch (IllegalArgumentException e) {
            throw ImapException.bad("Authentication cancelled, or the response is not base64");
        }
        if (fields.length != 3) {
            throw createLoginFailure();
        }
        String authorizationId = new String(fields[0].getBytes(ISO_8859_1), UTF_8);
        String login = new String(fields[1].getBytes(ISO_8859_1), UTF_8);
        if (!authorizationId.isEmpty() && !authorizationId.equalsIgnoreCase(login)) {
            throw ImapException.no("[AUTHORIZATIONFAILED] A login cannot act as another");
        }
        return logIn(session, login, fields[2].getBytes(ISO_8859_1));
    }

    private static void checkPrivacy(Session session) {
        if (!session.getTransport().allowsPlaintextLogin()) {
            throw ImapException.no("[PRIVACYREQUIRED] Use TLS before sending a password");
        }
    }

    private static String logIn(Session session, String login, byte[] password) {
        Address address;
        try {
            address = new Address(login);
        } catch (IllegalArgumentException e) {
            throw createLoginFailure();
        }
        Session.Services services = session.getServices();
        Login credentials = Login.readCurrent(services.client(), address);
        LoginVerifier.Result result = MailboxAccess.awaitResult(services.loginVerifier()
                .verifyLogin(
                        address.getComparisonKey(),
                        password,
                        credentials.findPasswordHash(),
                        session.getTransport().getClientAddress(),
                        (name, cost) -> Login.chargeBucket(services.client(), name, cost)));
        return switch (result) {
            case ACCEPTED -> {
                session.authenticate(credentials);
                credentials.upgradeWeakHash(services.loginVerifier(), password);
                yield "[CAPABILITY " + session.getCapabilities() + "] Logged in";
            }
            case REJECTED -> throw createLoginFailure();
            case THROTTLED -> throw ImapException.no("[UNAVAILABLE] Too many login attempts; try again later");
        };
    }

    private static ImapException createLoginFailure() {
        return ImapException.no("[AUTHENTICATIONFAILED] Wrong address or password");
    }
}
