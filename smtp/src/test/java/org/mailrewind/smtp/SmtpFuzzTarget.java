package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.mailrewind.client.ReceivePacer;
import org.mailrewind.client.proto.MailboxRequest.OperationCase;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.security.Connection;
import org.mailrewind.security.ListenerOptions;

/**
 * A Jazzer target. The input is what a client sends. The replies are well formed and do not depend on how TCP segments
 * the input, the connection never closes without a reply while the shards work, and no spool stays reserved.
 */
public final class SmtpFuzzTarget {
    private static final int MAX_EMAIL_BYTES = 500;
    private static final SmtpOptions OPTIONS =
            new SmtpOptions("mx.example.com", Path.of("unused"), MAX_EMAIL_BYTES, Duration.ZERO);
    private static final SmtpMetrics METRICS = new SmtpMetrics(SmtpDialect.SMTP, new SimpleMeterRegistry());

    private SmtpFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        SmtpDialect dialect = input.length > 0 && input[0] == 'L' ? SmtpDialect.LMTP : SmtpDialect.SMTP;
        assertThat(runSession(dialect, input, 1 + input.length % 7))
                .isEqualTo(runSession(dialect, input, input.length));
    }

    private static String runSession(SmtpDialect dialect, byte[] input, int segmentBytes) {
        FakeMailboxClient shards = new FakeMailboxClient();
        ServerContext server = new ServerContext(dialect, shards, OPTIONS, new ReceivePacer(), METRICS);
        EmbeddedChannel channel = new EmbeddedChannel();
        Connection connection =
                new Connection(channel, ListenerOptions.onLoopback("smtp", 0), InetAddress.getLoopbackAddress(), false);
        channel.pipeline().addLast(new SmtpHandler(server, connection)).fireChannelActive();
        for (int offset = 0; offset < input.length && channel.isActive(); offset += segmentBytes) {
            channel.writeInbound(Unpooled.copiedBuffer(input, offset, Math.min(segmentBytes, input.length - offset)));
        }
        StringBuilder replies = new StringBuilder();
        String lastReply = "";
        for (ByteBuf reply = channel.readOutbound(); reply != null; reply = channel.readOutbound()) {
            if (reply.isReadable()) {
                lastReply = reply.toString(UTF_8);
                assertThat(lastReply).matches("(250-[ -~]+\r\n)*[2-5]\\d\\d [ -~]+\r\n");
                replies.append(lastReply);
            }
            reply.release();
        }
        assertThat(channel.isActive() || lastReply.matches("(?s)(221|421|501).*"))
                .as(lastReply)
                .isTrue();
        assertThat(replies.indexOf("Accepted as") >= 0)
                .isEqualTo(!shards.listRequests(OperationCase.DELIVER).isEmpty());
        channel.finishAndReleaseAll();
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isZero();
        return replies.toString();
    }
}
