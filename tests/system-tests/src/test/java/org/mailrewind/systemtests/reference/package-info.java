/**
 * A naive reference model of docs/design/undo-rules.md. It keeps each mailbox's whole history and replays it from the empty
 * mailbox. It imports nothing from the product, so that a comparison with it is evidence about the product.
 */
package org.mailrewind.systemtests.reference;
