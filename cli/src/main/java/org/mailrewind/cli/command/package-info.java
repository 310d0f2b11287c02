/** The subcommands, one class per group. */
package org.mailrewind.cli.command;
