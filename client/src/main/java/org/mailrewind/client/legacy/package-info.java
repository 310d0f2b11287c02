/** What a front-end needs only while its cluster is below feature level 4. */
package org.mailrewind.client.legacy;
