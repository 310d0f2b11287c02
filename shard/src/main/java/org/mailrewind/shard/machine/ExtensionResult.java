package org.mailrewind.shard.machine;

import org.jspecify.annotations.Nullable;

/** Wraps what an extension's command returned, so that it cannot be mistaken for a failure. */
public record ExtensionResult(@Nullable Object value) {}
