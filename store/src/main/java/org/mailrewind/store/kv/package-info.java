/** The interfaces and encodings of rows, independent of where they are stored. */
package org.mailrewind.store.kv;
