/** ManageSieve (RFC 5804), with which users edit their filter scripts. */
package org.mailrewind.managesieve;
