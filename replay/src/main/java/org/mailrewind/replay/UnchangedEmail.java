package org.mailrewind.replay;

import org.mailrewind.model.NoChangeReason;
import java.util.List;
import org.mailrewind.model.EmailId;

/**
 * An email whose verdict a repair changes, and whose messages the cutover leaves as they are.
 *
 * @param oldFolder the first target of the recorded verdict, or empty for discard
 * @param newFolder the same for the repair's verdict
 * @param folders the folders that hold the email on both timelines, in ascending order
 */
public record UnchangedEmail(
        EmailId emailId, String oldFolder, String newFolder, NoChangeReason reason, List<String> folders) {}
