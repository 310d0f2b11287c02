package org.mailrewind.faulttests.history;

/** One SEARCH of {@code folder} for the email {@code subject} with {@code flag}, and how many messages it found. */
public record Search(String folder, String frontend, Interval interval, String subject, String flag, int matchCount) {}
