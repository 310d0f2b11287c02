package org.mailrewind.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class ServerConnectionTest {
    @Test
    void plaintextOnATlsPortIsNotQuoted() throws NoSuchAlgorithmException {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        EmbeddedChannel channel = new EmbeddedChannel(new SslHandler(engine));
        byte[] command = "a LOGIN ann secret\r\n".getBytes(US_ASCII);

        Throwable failure = catchThrowable(() -> channel.writeInbound(Unpooled.wrappedBuffer(command)));

        assertThat(failure).hasMessageContaining(HexFormat.of().formatHex(command));
        assertThat(ServerConnection.describeFailure(failure)).isEqualTo("the peer does not use TLS");
    }
}
