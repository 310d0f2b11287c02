/** Where replicas and leaders belong. Pure functions, without a clock or I/O. */
package org.mailrewind.coordinator.placement;
