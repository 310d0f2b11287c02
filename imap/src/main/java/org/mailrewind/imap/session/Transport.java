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

    /**
     * Lets other sessions run if this one has used up its time slice, and throws a BYE if the client has left. A long
     * computation must call it about every millisecond, because virtual threads are not preempted.
     */
    void yieldIfDue();

    /** Makes the session's thread run, without input, after {@code delay}. Any thread may call it. */
    void scheduleWakeUp(Duration delay);
}
