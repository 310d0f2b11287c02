package org.mailrewind.imap.session;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.login.Login;

/** Ends a session whose login has been revoked. */
final class LoginChecks {
    private LoginChecks() {}

    /** Throws a BYE if the credentials have changed. An answer after {@code timeout} applies to the next check. */
    static void checkNotRevoked(Login login, Duration timeout) {
        MailboxAccess.awaitResult(login.compareWithAccount()
                .exceptionally(_ -> null)
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
        if (login.isRevoked()) {
            throw ImapException.bye(Login.REVOCATION_MESSAGE);
        }
    }
}
