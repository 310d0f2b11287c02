package org.mailrewind.model;

/** Rule 4: the folder to which a message goes instead of being deleted. */
public record ReturnFolder(MessageId messageId, EmailId emailId, String folder) {}
