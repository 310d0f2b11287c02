/** The benchmark of a cluster that is offered more work than it can do. */
package org.mailrewind.bench.overload;
