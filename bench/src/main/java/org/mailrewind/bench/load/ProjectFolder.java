package org.mailrewind.bench.load;

import java.io.IOException;
import java.util.random.RandomGenerator;
import org.mailrewind.bench.expected.ClientView;
import org.mailrewind.bench.expected.ExpectedMailbox;
import org.mailrewind.bench.session.MailboxSession;

/** The folder that a user creates, renames and deletes, and keeps subscribed. The caller holds the listing claim. */
record ProjectFolder(ExpectedMailbox expected, ClientView view, MailboxSession session) {
    /** Creates the folder if it is missing, or else renames or deletes it. Returns the number of verbs. */
    int reorganize(RandomGenerator random) throws IOException {
        String name = expected.getProjectName();
        if (name == null) {
            String newName = expected.assignProjectName();
            session.createFolder(newName);
            session.setSubscribed(newName, true);
            return 2;
        }
        session.setSubscribed(name, false);
        if (random.nextInt(3) == 0) {
            session.deleteFolder(name);
            expected.deleteProjectFolder(view::markUnlisted);
            return 2;
        }
        String newName = expected.assignProjectName();
        session.renameFolder(name, newName);
        session.setSubscribed(newName, true);
        return 3;
    }
}
