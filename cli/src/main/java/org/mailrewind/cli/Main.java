package org.mailrewind.cli;

import org.mailrewind.cli.command.RootCommand;

/** The entry point of {@code bin/mailrewind}. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(RootCommand.createCommandLine().execute(arguments));
    }
}
