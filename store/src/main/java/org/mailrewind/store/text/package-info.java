/** Derived files that answer body tests without the bodies. */
package org.mailrewind.store.text;
