/** The generator's own record of what each mailbox must contain. It shares no code with the product. */
package org.mailrewind.bench.expected;
