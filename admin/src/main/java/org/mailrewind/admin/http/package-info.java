/** HTTP plumbing for the admin API: connections, tokens, routing, JSON input and errors. */
package org.mailrewind.admin.http;
