/**
 * The generated incident: its mailboxes, its mail and its two filters. Everything follows from a seed.
 *
 * <p>{@code bench/undo-scenario} runs this package inside the generator of release 0.3.0, so it may depend only on the
 * JDK and must retain the public members of that release.
 */
package org.mailrewind.bench.incident;
