package org.mailrewind.faulttests.history;

/** One request on one connection. Only availability is judged by attempts. */
public record Attempt(boolean write, Interval interval, Outcome outcome, String reply) {}
