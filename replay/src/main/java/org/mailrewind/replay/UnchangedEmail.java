package org.mailrewind.replay;

import java.util.List;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.NoChangeReason;

/**
 * An email whose verdict a repair changes, and whose messages the cutover leaves as they are.
 *
 * @param oldFolder the first folder that the delivery filed it into, or empty for discard
 * @param newFolder the same on the repaired timeline
 * @param folders the folders that hold the email on both timelines, in ascending order
 */
public record UnchangedEmail(
        EmailId emailId, String oldFolder, String newFolder, NoChangeReason reason, List<String> folders) {}
