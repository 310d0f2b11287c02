package org.mailrewind.faulttests.cluster;

/** The mail ports of one front-end. */
public record Frontend(String name, String host, int imapPort, int smtpPort, int lmtpPort) {}
