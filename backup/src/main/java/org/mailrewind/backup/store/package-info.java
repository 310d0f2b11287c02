/** Named, encrypted objects in a directory or an S3 bucket. */
package org.mailrewind.backup.store;
