package org.mailrewind.model;

import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.model.proto.NoticeWording;

/** Combines notice wordings. Stored notices depend on the result, so it must not change. */
public final class WordingLayers {
    private WordingLayers() {}

    /** Returns {@code lower} with each field and phrase that {@code upper} sets. */
    public static NoticeWording merge(NoticeWording lower, NoticeWording upper) {
        NoticeWording.Builder merged = lower.toBuilder().mergeFrom(upper).clearPhrases();
        for (int index = 0; index < Math.max(lower.getPhrasesCount(), upper.getPhrasesCount()); index++) {
            String phrase = getPhrase(upper, index);
            merged.addPhrases(phrase.isEmpty() ? getPhrase(lower, index) : phrase);
        }
        return merged.build();
    }

    /** Returns the empty string for a phrase that is not replaced. */
    public static String getPhrase(NoticeWording wording, int index) {
        return index < wording.getPhrasesCount() ? wording.getPhrases(index) : "";
    }

    /** An undo's wording takes precedence over the domain's, and that over the cluster's. */
    public static NoticeWording resolve(NoticeSettings settings, NoticeWording domainWording) {
        return merge(merge(settings.getCluster(), domainWording), settings.getUndo());
    }
}
