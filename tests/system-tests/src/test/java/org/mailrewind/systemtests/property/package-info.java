/** Random histories and undos on a real shard in this process, compared with the reference model after every step. */
package org.mailrewind.systemtests.property;
