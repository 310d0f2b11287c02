package org.mailrewind.bench;

import picocli.CommandLine.Command;

/** The parent of the benchmark commands. */
@Command(
        name = "bench",
        description = "Measure a cluster under generated load.",
        subcommands = {
            UndoCommand.class,
            MergeCommand.class,
            ServeCommand.class,
            OverloadCommand.class,
            CommandsCommand.class,
            ReexecuteCommand.class,
            ExportCommand.class
        })
public final class BenchCommand {}
