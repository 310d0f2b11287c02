package org.mailrewind.model;

/**
 * A set of log commands, their effects, stored rows and RPC messages that every node of a cluster understands. A
 * cluster's level only rises, and only when all of its nodes support the next one.
 */
public enum FeatureLevel {
    RELEASE_0_1(1),
    RELEASE_0_2(2),
    RELEASE_0_3(3),
    RELEASE_0_4(4),
    RELEASE_0_5(5);

    /** The highest level that this program supports, and that of a new cluster. */
    public static final FeatureLevel LATEST = RELEASE_0_5;

    /**
     * The lowest level at which this program serves, and that its peers must support. A cluster with data of a lower
     * level upgrades by a full stop.
     */
    public static final FeatureLevel MIN_SERVING = RELEASE_0_4;

    /** Tells an operator what to do with a cluster below {@link #MIN_SERVING}. */
    public static final String UPGRADE_PATHS = "Either stop every node and then start them all on this release,"
            + " or finish a rolling upgrade to 0.4.0 first";

    private final int number;

    FeatureLevel(int number) {
        this.number = number;
    }

    /**
     * Returns the level with a stored or transmitted number. Release 0.1.0 writes none, which reads as zero.
     *
     * @throws IllegalArgumentException if {@code number} belongs to a later release
     */
    public static FeatureLevel fromNumber(long number) {
        if (number < 0 || number > LATEST.number) {
            throw new IllegalArgumentException("feature level " + number + " is unknown; this release supports up to "
                    + LATEST.number + ", so run a later one");
        }
        return switch ((int) number) {
            case 5 -> RELEASE_0_5;
            case 4 -> RELEASE_0_4;
            case 3 -> RELEASE_0_3;
            case 2 -> RELEASE_0_2;
            default -> RELEASE_0_1;
        };
    }

    /** Returns the message that refuses {@code feature}, such as "undo", while a cluster is below {@link #LATEST}. */
    public static String describeUpgradeRefusal(String feature) {
        return "no " + feature + " can start until the cluster's upgrade has finished;"
                + " `cluster status` names the nodes that it waits for. Upgrade or remove them, then try again";
    }

    public int getNumber() {
        return number;
    }

    /** Returns the value for a protobuf field. It is zero for the first level, so the message equals release 0.1.0's. */
    public int getFieldValue() {
        return this == RELEASE_0_1 ? 0 : number;
    }

    public boolean isAtLeast(FeatureLevel other) {
        return number >= other.number;
    }

    /** Returns whether a peer whose highest level is {@code peerNumber}, zero for release 0.1.0, supports this one. */
    public boolean isSupportedBy(int peerNumber) {
        return number <= Math.max(peerNumber, RELEASE_0_1.number);
    }

    public FeatureLevel max(FeatureLevel other) {
        return isAtLeast(other) ? this : other;
    }
}
