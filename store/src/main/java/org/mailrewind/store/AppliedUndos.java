package org.mailrewind.store;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * The undos that have cut one mailbox over. Undos that are open together can do so in any order, so each cutover has a
 * <em>number</em>, which rises in the order of the cutovers. While the undos arrive in order, it is the undo's number.
 *
 * @param lastUndo the undo of the last cutover, or zero
 * @param lastCutover the number of that cutover
 * @param lastClosedUndo no undo up to this one may cut the mailbox over any more
 * @param laterUndos the applied undos above {@code lastClosedUndo}, in ascending order
 */
public record AppliedUndos(long lastUndo, long lastCutover, long lastClosedUndo, List<Long> laterUndos) {
    static final AppliedUndos NONE = new AppliedUndos(0, 0, 0, List.of());

    /** Returns the state after cutovers in ascending order of their undos, the last of which is {@code lastUndo}. */
    static AppliedUndos createOrdered(long lastUndo) {
        return lastUndo == 0 ? NONE : new AppliedUndos(lastUndo, lastUndo, lastUndo, List.of());
    }

    /** Returns whether {@code undo} has cut the mailbox over. An undo that has ended without doing so may count too. */
    public boolean contains(long undo) {
        return undo <= lastClosedUndo || laterUndos.contains(undo);
    }

    /**
     * Returns the set after the cutover of {@code undo}.
     *
     * @param firstOpenUndo the lowest undo that can still cut a mailbox of the shard over; at most {@code undo}
     */
    public AppliedUndos withCutover(long undo, long firstOpenUndo) {
        if (laterUndos.isEmpty() && undo == Math.max(lastClosedUndo + 1, firstOpenUndo)) {
            return new AppliedUndos(undo, Math.max(lastCutover + 1, undo), undo, List.of());
        }
        NavigableSet<Long> undos = new TreeSet<>(laterUndos);
        undos.add(undo);
        long closedUndo = Math.max(lastClosedUndo, firstOpenUndo - 1);
        while (undos.contains(closedUndo + 1)) {
            closedUndo++;
        }
        return new AppliedUndos(
                undo, Math.max(lastCutover + 1, undo), closedUndo, List.copyOf(undos.tailSet(closedUndo, false)));
    }

    /** Returns whether {@code lastUndo} determines the other fields, as in every row of feature levels 1 to 3. */
    boolean isOrdered() {
        return lastCutover == lastUndo && lastClosedUndo == lastUndo && laterUndos.isEmpty();
    }

    static AppliedUndos decode(long lastUndo, Decoder in) {
        return new AppliedUndos(
                lastUndo,
                in.readVarint(),
                in.readVarint(),
                Stream.generate(in::readVarint).limit(in.readInt()).toList());
    }

    /** Writes every field but {@code lastUndo}. */
    void encode(Encoder out) {
        out.putVarint(lastCutover).putVarint(lastClosedUndo).putVarint(laterUndos.size());
        laterUndos.forEach(out::putVarint);
    }
}
