/** Configuration files: annotated records, bound from YAML with errors that name the key and the line. */
package org.mailrewind.server.config;
