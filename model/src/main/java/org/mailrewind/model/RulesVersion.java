package org.mailrewind.model;

import java.util.function.LongFunction;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;

/** A version of docs/design/undo-rules.md. Rule 12 says under which one a verb applies. */
public enum RulesVersion {
    V1,
    V2,
    V3;

    public static final RulesVersion LATEST = V3;

    /** The version under which a verb runs live unless it is forwarded. For such a verb later versions give the same result. */
    public static final RulesVersion LIVE = V2;

    /**
     * Inverts {@link #getStoredNumber}.
     *
     * @throws IllegalArgumentException if {@code number} belongs to a later release
     */
    public static RulesVersion fromStoredNumber(int number) {
        return switch (number) {
            case 0 -> V1;
            case 2 -> V2;
            case 3 -> V3;
            default -> throw new IllegalArgumentException("undo rules version " + number + " is unknown");
        };
    }

    /** Returns the latest version that every node of a cluster at {@code level} implements. */
    public static RulesVersion forFeatureLevel(FeatureLevel level) {
        return switch (level) {
            case RELEASE_0_1 -> V1;
            case RELEASE_0_2 -> V2;
            case RELEASE_0_3, RELEASE_0_4 -> V3;
        };
    }

    /** Version 1 is stored as an absent field, as release 0.1.0 wrote it. */
    public int getStoredNumber() {
        return switch (this) {
            case V1 -> 0;
            case V2 -> 2;
            case V3 -> 3;
        };
    }

    public boolean isAtLeast(RulesVersion other) {
        return compareTo(other) >= 0;
    }

    /**
     * Returns the version under which {@code verb} ran live if it was forwarded, and otherwise this one. Only a
     * forwarded verb finds a message displaced live, so only its live effect depends on the version.
     *
     * @param liveFolderById gives the live folder of each named message before the verb
     */
    public RulesVersion resolveForVerb(Verb verb, LongFunction<String> liveFolderById) {
        for (int index = 0; index < verb.getMessagesCount(); index++) {
            NamedMessage named = verb.getMessages(index);
            if (named.getForwarded()) {
                return named.getUnderVersion3() ? V3 : V2;
            }
            if (!named.getObservedFolder().equals(liveFolderById.apply(named.getMessageId()))) {
                return V1;
            }
        }
        return this;
    }
}
