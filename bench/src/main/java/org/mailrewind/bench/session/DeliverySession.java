package org.mailrewind.bench.session;

import java.io.Closeable;
import java.io.IOException;
import org.mailrewind.bench.incident.Email;

/** Delivers mail, for one thread at a time. */
public interface DeliverySession extends Closeable {
    /** Retries until the server acknowledges. Returns each recipient's EMAILID as a number, or 0 if the reply has none. */
    long[] deliver(Email email) throws IOException;
}
