/**
 * The live effects of verbs at feature levels 1 to 3. They are frozen, because a replica of an earlier release applies the
 * same log entries. Replay never uses them. Rule numbers are those of release 0.3.0.
 */
package org.mailrewind.model.legacy;
