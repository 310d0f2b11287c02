/**
 * The reference model of docs/design/undo-rules.md, ported from tests/undo-model. It replays every family from the empty
 * mailbox, so a comparison with it also checks the server's choice of families and starts (rules 2 and 3). It imports
 * nothing from the product.
 */
package org.mailrewind.systemtests.reference;
