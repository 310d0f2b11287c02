package org.mailrewind.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.security.LoginVerifier.Result;

class PasswdFileTest {
    @TempDir
    Path directory;

    @Test
    void readsAFileAsUsersSaveIt() throws IOException {
        String text = "\uFEFFAnn@Example.com:{PLAIN}one two\r\n\r\n  # comment\r\n"
                + "bob@example.com : {PLAIN}b#b:1000:1000::/home/bob::userdb_mail=maildir:~/Maildir\r\n"
                + "ann@example.com:{PLAIN}one two  ";
        assertThat(readEntries(text.getBytes(UTF_8)))
                .containsExactly(new PasswdFile.Entry(1, "ann@example.com", "{PLAIN}one two"), new PasswdFile.Entry(4, "bob@example.com", "{PLAIN}b#b"));
    }

    @Test
    void namesEveryInvalidLineButNoPassword() {
        String text = "a@x:{PLAIN}hunter1\nb@x hunter2\nc@x:hunter3\nA@x:{PLAIN}hunter4\nd@x:{PLAIN}hunter:five\n";
        assertThatThrownBy(() -> readEntries(text.getBytes(UTF_8)))
                .hasMessageContainingAll("line 2: expected", "line 3: the password has no", "line 4: a@x has another password on line 1", "line 5: a colon")
                .hasMessageNotContaining("hunter");
    }

    @Test
    void namesTheEncodingOfAFileThatIsNotUtf8() {
        assertThatThrownBy(() -> readEntries("a@x:{PLAIN}p\n".getBytes(UTF_16))).hasMessageContaining("not UTF-8");
    }

    private List<PasswdFile.Entry> readEntries(byte[] content) throws IOException {
        return PasswdFile.readEntries(Files.write(directory.resolve("passwd"), content), address -> address.toLowerCase(Locale.ROOT));
    }
}
