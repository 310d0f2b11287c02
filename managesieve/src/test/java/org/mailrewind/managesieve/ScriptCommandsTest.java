package org.mailrewind.managesieve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;

class ScriptCommandsTest {
    @Test
    void internalFailureEndsTheSessionOnlyForAWrite() {
        CompletionException failure =
                new CompletionException(new RefusedException(FailureCode.FAILURE_CODE_INTERNAL, "handler failed"));
        MailboxRequest.Builder write = MailboxRequest.newBuilder().setActivateScript("main");
        MailboxRequest.Builder read = MailboxRequest.newBuilder().setGetScript("main");

        assertThat(ScriptCommands.classifyFailure(failure, write).formatResponse())
                .startsWith("BYE (TRYLATER)");
        assertThat(ScriptCommands.classifyFailure(failure, read).formatResponse())
                .startsWith("NO (TRYLATER)");
    }
}
