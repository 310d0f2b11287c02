/** Simulated users, the closed-loop history, the open-loop live traffic and the verification. */
package org.mailrewind.bench.load;
