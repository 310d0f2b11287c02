package org.mailrewind.systemtests.reference;

import java.util.HashMap;
import java.util.Map;

/** The bytes and the family of each email. */
final class Emails {
    private final Map<EmailBytes, Long> firstIdsByContent = new HashMap<>();
    private final Map<Long, Long> contentIds = new HashMap<>();
    private final Map<Long, Long> familyIds = new HashMap<>();
    private final Map<Long, Integer> numbers = new HashMap<>();

    void addEmail(long emailId, EmailBytes content) {
        numbers.put(emailId, content.number());
        long contentId = firstIdsByContent.computeIfAbsent(content, _ -> emailId);
        contentIds.put(emailId, contentId);
        familyIds.put(emailId, getFamilyId(contentId));
    }

    void mergeFamilies(long remainingId, long mergedId) {
        familyIds.replaceAll((_, familyId) -> familyId == mergedId ? remainingId : familyId);
    }

    /** Returns the first email with the same bytes. An email that was not added, such as a notice, is unique. */
    long getContentId(long emailId) {
        return contentIds.getOrDefault(emailId, emailId);
    }

    long getFamilyId(long emailId) {
        return familyIds.getOrDefault(emailId, emailId);
    }

    /** Returns whether the email is in another family with the same Message-ID. */
    boolean isOtherEdition(long emailId, long familyId) {
        return getFamilyId(emailId) != familyId
                && numbers.containsKey(emailId)
                && numbers.get(emailId).equals(numbers.get(familyId));
    }

    boolean haveEqualBytes(long emailId, long otherEmailId) {
        return getContentId(emailId) == getContentId(otherEmailId);
    }
}
