package org.mailrewind.systemtests.reference;

/** Stands for an email's bytes. Equal objects stand for equal bytes. */
public interface EmailBytes {
    /** Emails with equal numbers have the same Message-ID header. */
    int number();
}
