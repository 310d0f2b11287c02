package org.mailrewind.faulttests.history;

/**
 * A write or a read of a boolean setting that no undo rewinds: whether a name is subscribed, a password is valid,
 * an alias exists, or the quota is exceeded. Each setting is false until it is written.
 */
public record SettingAccess(String name, boolean write, boolean value, Interval interval, Outcome outcome) {}
