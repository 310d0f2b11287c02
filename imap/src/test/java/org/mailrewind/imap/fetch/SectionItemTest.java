package org.mailrewind.imap.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.session.MailboxShares;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.StructureCache;
import org.mailrewind.imap.session.Transport;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.security.LoginVerifier;

class SectionItemTest {
    /** One FETCH can have 1,000 sections of a loaded email, and they cause no I/O that would let another session run. */
    @Test
    void eachSectionOfALoadedEmailYields(@TempDir Path directory) {
        List<String> transportCalls = new ArrayList<>();
        Transport transport = (Transport) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, method, _) -> transportCalls.add(method.getName()));
        ByteString content = ByteString.copyFromUtf8("A: b\r\n\r\ntext\r\n");
        MessageInfo message = MessageInfo.newBuilder()
                .setContent(content)
                .setSizeBytes(content.size())
                .setHeaderSizeBytes(8)
                .build();
        SectionItem item = new SectionItem(
                "BODY", SectionItem.Form.BODY, new Section(List.of(1), Section.Kind.CONTENT, List.of()), null, false);
        ResponseWriter writer = new ResponseWriter(ByteBuf::release);
        try (LoginVerifier verifier = new LoginVerifier(1, new SimpleMeterRegistry())) {
            Session.Services services = new Session.Services(
                    _ -> new CompletableFuture<>(),
                    verifier,
                    new MailboxShares(1),
                    new StructureCache(),
                    directory,
                    1,
                    Duration.ofHours(1));
            try (EmailReader email = new EmailReader(new Session(services, transport), message)) {
                for (int index = 0; index < 3; index++) {
                    transportCalls.clear();
                    item.write(writer, message, email, false);
                    writer.flush();
                    assertThat(transportCalls).contains("yieldIfDue");
                }
            }
        }
    }
}
