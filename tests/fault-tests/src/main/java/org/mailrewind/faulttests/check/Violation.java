package org.mailrewind.faulttests.check;

/** Evidence that a promise was broken. */
public record Violation(Promise promise, String evidence) {}
