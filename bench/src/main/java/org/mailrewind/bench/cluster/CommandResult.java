package org.mailrewind.bench.cluster;

/** The exit status and the captured output of one command. */
public record CommandResult(int exitStatus, String stdout, String stderr) {}
