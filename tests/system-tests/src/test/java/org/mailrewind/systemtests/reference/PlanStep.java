package org.mailrewind.systemtests.reference;

import java.util.Map;
import java.util.Set;

/**
 * What a plan decides for one verb.
 *
 * @param folders those that exist after the verb
 * @param deliveredMessages the messages of a delivery
 */
record PlanStep(Set<String> folders, boolean isCancelled, Map<MessageKey, Placement> deliveredMessages) {
    String getFolderOrDefault(String folder, String defaultFolder) {
        return folders.contains(folder) ? folder : defaultFolder;
    }
}
