package org.mailrewind.imap.command;

import org.mailrewind.client.proto.Account;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;

/** QUOTA (RFC 9208). A mailbox has one quota root, with the empty name, which only an operator can change. */
final class QuotaCommands {
    private QuotaCommands() {}

    static Command parseGetQuota(CommandReader reader) {
        reader.expect(' ');
        String root = reader.readString();
        return session -> {
            if (!root.isEmpty()) {
                throw ImapException.no("[NONEXISTENT] The only quota root is \"\"");
            }
            writeQuota(session, session.getMailbox().readAccount());
            return "Done";
        };
    }

    static Command parseGetQuotaRoot(CommandReader reader) {
        reader.expect(' ');
        String name = reader.readFolderName();
        return session -> {
            Account account = session.getMailbox().readAccount();
            session.getWriter().write("* QUOTAROOT ").writeFolderName(name).writeLine(" \"\"");
            writeQuota(session, account);
            return "Done";
        };
    }

    static Command parseSetQuota(CommandReader reader) {
        reader.expect(' ');
        reader.readString();
        reader.expect(' ');
        reader.readEach(reader::readAtom);
        return _ -> {
            throw ImapException.no("[NOPERM] Only an operator can change a quota");
        };
    }

    static long convertToKibibytes(long sizeBytes) {
        return Math.ceilDiv(sizeBytes, 1024);
    }

    private static void writeQuota(Session session, Account account) {
        String resources = account.getQuotaBytes() == 0
                ? ""
                : "STORAGE " + convertToKibibytes(account.getUsedBytes()) + " "
                        + convertToKibibytes(account.getQuotaBytes());
        session.getWriter().writeLine("* QUOTA \"\" (" + resources + ")");
    }
}
