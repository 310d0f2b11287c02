package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Valid commands that must not be refused. */
class UnusualArgumentTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    @Test
    void renameToAnAncestorReusesTheNamesThatItFrees() throws IOException {
        try (TestClient client = SERVER.logIn(SERVER.createMailbox())) {
            for (String command : List.of("CREATE a/b/c", "CREATE a/b/b/c", "DELETE a")) {
                client.run(command);
            }
            client.appendMessages("a/b/c", 1);
            client.appendMessages("a/b/b/c", 2);

            client.run("RENAME a/b a");

            assertThat(client.run("STATUS a/c (MESSAGES)").getFirst()).contains("MESSAGES 1");
            assertThat(client.run("STATUS a/b/c (MESSAGES)").getFirst()).contains("MESSAGES 2");
        }
    }

    @Test
    void appendStoresALeapSecondAsThePreviousSecond() throws IOException {
        try (TestClient client = SERVER.logIn(SERVER.createMailbox())) {
            client.run("APPEND INBOX \"31-Dec-2016 23:59:60 +0000\" {1+}\r\nx");
            client.run("SELECT INBOX");

            assertThat(client.run("FETCH 1 INTERNALDATE").getFirst()).contains("31-Dec-2016 23:59:59 +0000");
        }
    }
}
