package org.mailrewind.bench;

import picocli.CommandLine.Command;

/** Plays the spam-filter incident on a temporary cluster and undoes it. */
@Command(name = "demo", description = "Play a spam-filter incident on a temporary cluster, undo it and verify it.")
public final class DemoCommand {}
