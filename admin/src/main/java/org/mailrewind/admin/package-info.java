/** The HTTP admin API and the web console. */
package org.mailrewind.admin;
