package org.mailrewind.replay;

import java.util.List;
import org.mailrewind.model.proto.MailboxDiff;

/**
 * How a mailbox's diff has changed since it was last computed.
 *
 * @param diff its {@code changes} are only the new and the revised records; every other field is complete
 * @param withdrawnMessageIds the messages that no longer have a change record, in ascending order
 */
public record DiffUpdate(MailboxDiff diff, List<Long> withdrawnMessageIds) {}
