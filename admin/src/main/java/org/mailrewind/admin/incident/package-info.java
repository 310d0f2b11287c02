/** Statistical detection of filter and scanner faults. No I/O. */
package org.mailrewind.admin.incident;
