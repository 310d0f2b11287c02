/**
 * Histories of one mailbox in the step language of tests/undo-model/README.md: an interpreter, a random generator and the
 * invariants. They run alike on the reference model and on a shard.
 */
package org.mailrewind.systemtests.steps;
