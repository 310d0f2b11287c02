/** Password hashes, certificates, TLS and listeners. */
package org.mailrewind.security;
