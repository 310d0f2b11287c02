/** Rules 4 to 12 of docs/design/undo-rules.md, for one family at a time. Live writes and replay share them. */
package org.mailrewind.model.rules;
