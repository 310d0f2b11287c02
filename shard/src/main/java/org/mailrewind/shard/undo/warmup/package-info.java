/** Runs undos on synthetic mail, so that the JVM has compiled their code before an operator needs it. */
package org.mailrewind.shard.undo.warmup;
