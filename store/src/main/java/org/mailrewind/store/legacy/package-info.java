/** The pending returns of feature level 3, and their conversion to guards. The rows' format is frozen. */
package org.mailrewind.store.legacy;
