package org.mailrewind.bench.expected;

import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;

/**
 * An email's only message, and its guard, on one timeline.
 *
 * @param flags a removed message retains them while it is guarded
 * @param home {@link Folder#NONE} without a guard
 * @param guardBits how the guard started
 */
public record Placement(Folder folder, int flags, Folder home, int guardBits) {
    private static final int HAD_SEEN = 1;
    private static final int FROM_FORWARDING = 2;

    static Placement ofFolder(Folder folder) {
        return new Placement(folder, 0, Folder.NONE, 0);
    }

    static Placement unpack(int bits) {
        return new Placement(
                Folder.ofCode(bits & 7), (bits >> 3) & 15, Folder.ofCode((bits >> 7) & 7), (bits >> 10) & 3);
    }

    int pack() {
        return folder.getCode() | flags << 3 | home.getCode() << 7 | guardBits << 10;
    }

    public boolean matches(Folder otherFolder, int otherFlags) {
        return folder == otherFolder && flags == otherFlags;
    }

    boolean hasFlag(Flag flag) {
        return (flags & flag.getBit()) != 0;
    }

    boolean isKept() {
        return folder != Folder.NONE && !folder.isJunkOrTrash() && !hasFlag(Flag.DELETED);
    }

    Folder getKeptFolder() {
        return isKept() ? folder : Folder.NONE;
    }

    boolean isGuarded() {
        return home != Folder.NONE;
    }

    boolean isInboxOrHome(Folder other) {
        return other == Folder.INBOX || other == home;
    }

    Placement addFlag(Flag flag) {
        return new Placement(folder, flags | flag.getBit(), home, guardBits);
    }

    Placement removeFlag(Flag flag) {
        return new Placement(folder, flags & ~flag.getBit(), home, guardBits);
    }

    Placement moveTo(Folder destination) {
        return new Placement(destination, flags, home, guardBits);
    }

    Placement expunge() {
        if (!hasFlag(Flag.DELETED)) {
            return this;
        }
        return isGuarded() ? moveTo(Folder.NONE) : ofFolder(Folder.NONE);
    }

    /** Rule 5. */
    Placement supplyIfMissing() {
        if (folder != Folder.NONE) {
            return this;
        }
        return isGuarded() ? returnHome() : ofFolder(Folder.JUNK);
    }

    /** Rule 7. */
    Placement guardIfDisplaced(Placement live) {
        return folder == live.getKeptFolder() ? this : startGuard(this, false);
    }

    /** Starts a guard whose home is the folder of {@code message}, if there is none and that is kept. */
    Placement startGuard(Placement message, boolean isFromForwarding) {
        int bits = (message.hasFlag(Flag.SEEN) ? HAD_SEEN : 0) | (isFromForwarding ? FROM_FORWARDING : 0);
        return isGuarded() || !message.isKept() ? this : new Placement(folder, flags, message.folder, bits);
    }

    Placement endGuardIf(boolean condition) {
        return condition ? new Placement(folder, flags, Folder.NONE, 0) : this;
    }

    /** Rule 8, for a move that is not forwarded. */
    boolean isGuardEndedByMove(Folder observed, Folder destination, Placement live) {
        if (isInboxOrHome(destination)) {
            return !hasFlag(Flag.DELETED);
        }
        boolean hasSameHome = home == live.home && (guardBits & FROM_FORWARDING) == (live.guardBits & FROM_FORWARDING);
        return isInboxOrHome(observed) || (destination.isJunkOrTrash() && hasSameHome);
    }

    /** Rule 9. */
    Placement returnHome() {
        if (!isGuarded() || isKept()) {
            return this;
        }
        Placement returned = moveTo(home).removeFlag(Flag.DELETED);
        return (guardBits & HAD_SEEN) != 0 ? returned : returned.removeFlag(Flag.SEEN);
    }
}
