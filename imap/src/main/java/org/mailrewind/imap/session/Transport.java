package org.mailrewind.imap.session;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.time.Duration;
import org.mailrewind.imap.syntax.CommandSource;

/** What a session needs from its connection. */
public interface Transport extends CommandSource {
    InetAddress getClientAddress();

    boolean allowsPlaintextLogin();

    boolean canStartTls();

    /** Sends {@code reply} in plaintext, discards the input that was pipelined behind it, and starts TLS. */
    void startTls(String reply);

    /** Takes ownership of {@code bytes}. Blocks while the client is slow to read. */
    void send(ByteBuf bytes);

    /** Makes the session's thread run, without input, after {@code delay}. Any thread may call it. */
    void scheduleWakeUp(Duration delay);
}
