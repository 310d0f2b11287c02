package org.mailrewind.cli;

import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.command.RootCommand;
import picocli.CommandLine.ExitCode;

/** The entry point of {@code bin/mailrewind}. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(runCommand(arguments));
    }

    /** Returns the exit status. */
    static int runCommand(String[] arguments) {
        // The launcher sets this for short commands, where initializing classes takes most of the time.
        if (Boolean.getBoolean("mailrewind.preload")) {
            Thread.ofPlatform().daemon().start(AdminClient::preloadClasses);
            Thread.ofPlatform().daemon().start(Json::preloadClasses);
        }
        for (int index = 0; index < arguments.length; index++) {
            // The JVM has replaced each byte that it cannot decode, so different names would become one.
            if (arguments[index].indexOf('\uFFFD') >= 0) {
                System.err.println("mailrewind: argument " + (index + 1) + " is not valid "
                        + System.getProperty("native.encoding") + ", the encoding of the locale");
                return ExitCode.USAGE;
            }
        }
        return RootCommand.createCommandLine(arguments).execute(arguments);
    }
}
