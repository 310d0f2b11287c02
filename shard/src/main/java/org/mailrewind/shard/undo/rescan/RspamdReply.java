package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A verdict of {@code /checkv2}.
 *
 * @param requiredScore the threshold of the most severe action; NaN if the reply has none
 * @param addedFields whole header lines, without the milter's {@code spam_header}
 * @param replacedNames the names of the fields that rspamd adds, or removes entirely
 * @param removedIndexesByName which field of each name the milter removes; zero means all
 * @param spamFieldName the milter's {@code spam_header}
 * @param keyCheck any text, encrypted with the module's key; empty if the module has no key
 * @param subject the new subject for the action {@code rewrite subject}; otherwise empty
 */
record RspamdReply(
        String action,
        double score,
        double requiredScore,
        Map<String, Double> scoresBySymbol,
        String addedFields,
        List<String> replacedNames,
        Map<String, Integer> removedIndexesByName,
        String spamFieldName,
        ByteString keyCheck,
        String subject) {
    static final String ADD_HEADER = "add header";
    static final String REWRITE_SUBJECT = "rewrite subject";
    static final Set<String> SPAM_ACTIONS = Set.of(ADD_HEADER, REWRITE_SUBJECT, "reject", "discard", "quarantine");

    boolean isSpam() {
        return SPAM_ACTIONS.contains(action);
    }

    boolean replacesField(String name) {
        return replacedNames.stream().anyMatch(name::equalsIgnoreCase);
    }
}
