package org.mailrewind.faulttests.history;

import java.util.Set;

/** The folder names that one LIST command returned. */
public record FolderList(String frontend, Interval interval, Set<String> names) {}
