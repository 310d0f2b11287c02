package org.mailrewind.model;

/** A version of docs/design/undo-rules.md. Replay has only the latest; the others apply old log entries. */
public enum RulesVersion {
    V1,
    V2,
    V3,
    V4,
    V5;

    public static final RulesVersion LATEST = V5;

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
            case 4 -> V4;
            case 5 -> V5;
            default -> throw new IllegalArgumentException("undo rules version " + number + " is unknown");
        };
    }

    /** Returns the latest version that every node of a cluster at {@code level} implements. */
    public static RulesVersion forFeatureLevel(FeatureLevel level) {
        return switch (level) {
            case RELEASE_0_1 -> V1;
            case RELEASE_0_2 -> V2;
            case RELEASE_0_3 -> V3;
            case RELEASE_0_4 -> V4;
            case RELEASE_0_5 -> V5;
        };
    }

    /** Version 1 is stored as an absent field, as release 0.1.0 wrote it. */
    public int getStoredNumber() {
        return switch (this) {
            case V1 -> 0;
            case V2 -> 2;
            case V3 -> 3;
            case V4 -> 4;
            case V5 -> 5;
        };
    }

    public boolean isAtLeast(RulesVersion other) {
        return compareTo(other) >= 0;
    }
}
