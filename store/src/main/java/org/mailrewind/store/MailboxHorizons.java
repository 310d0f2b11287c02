package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * The mailboxes whose horizon is not their shard's, from feature level 5. A pin can hold a mailbox behind the shard's horizon,
 * and the retention budget can take one ahead of it. No horizon ever moves back.
 */
public final class MailboxHorizons {
    private record Advance(Horizon horizon, List<Long> pinIds) {}

    private MailboxHorizons() {}

    public static Horizon get(ShardReader shard, MailboxId id) {
        byte[] value = shard.rows.get(META, Keys.of(Keys.MAILBOX_HORIZON, id));
        return value == null ? shard.getHorizon() : decode(value);
    }

    /** Returns whether a mailbox from {@code first} to {@code last} inclusive has a horizon of its own. */
    static boolean hasAnyBetween(ShardReader shard, MailboxId first, MailboxId last) {
        try (Cursor cursor = shard.rows.scan(
                META,
                Keys.of(Keys.MAILBOX_HORIZON, first),
                Encoder.getPrefixEnd(Keys.of(Keys.MAILBOX_HORIZON, last)))) {
            return cursor.next();
        }
    }

    /** Returns the horizons that differ from the shard's, in key order. */
    public static Map<MailboxId, Horizon> listAll(ShardReader shard) {
        Map<MailboxId, Horizon> horizons = new LinkedHashMap<>();
        try (Cursor cursor =
                shard.rows.scanPrefix(META, Keys.start(Keys.MAILBOX_HORIZON).build())) {
            while (cursor.next()) {
                horizons.put(new MailboxId(new Decoder(cursor.getKey(), 1).readFixed()), decode(cursor.getValue()));
            }
        }
        return horizons;
    }

    /** Returns the earliest horizon of the shard and its mailboxes. What the mailboxes share expires by it. */
    public static Horizon findOldest(ShardReader shard) {
        return listAll(shard).values().stream()
                .reduce(shard.getHorizon(), (first, second) -> first.compareTo(second) <= 0 ? first : second);
    }

    /** Takes one mailbox's horizon to {@code timeMs}, or as near to that as its pins allow. */
    public static void advanceMailbox(ShardWriter shard, MailboxId id, long timeMs) {
        put(
                shard,
                id,
                PinLimits.forMailbox(shard, id, get(shard, id), shard.listPins())
                        .advanceTo(timeMs));
    }

    /** Lets each mailbox follow the shard's horizon, which has just moved on from {@code previous}, as far as its pins allow. */
    static void followShard(ShardWriter shard, Horizon previous) {
        Horizon target = shard.getHorizon();
        List<HistoryPin> pins = shard.listPins();
        Map<MailboxId, Horizon> stored = listAll(shard);
        Map<MailboxId, Horizon> horizons = new HashMap<>(stored);
        for (HistoryPin pin : pins) {
            if (pin.mailboxes() != null && pin.contains(target.position())) {
                pin.mailboxes().forEach(id -> horizons.putIfAbsent(id, previous));
            }
        }
        // The mailboxes of a domain share their pins, and each advance searches the time index.
        Map<Advance, Horizon> results = new HashMap<>();
        horizons.forEach((id, horizon) -> {
            PinLimits limits = PinLimits.forMailbox(shard, id, horizon, pins);
            Horizon next = results.computeIfAbsent(
                    new Advance(
                            horizon, limits.pins().stream().map(HistoryPin::id).toList()),
                    _ -> limits.advanceTo(target.timeMs()));
            if (next.equals(target) || !next.equals(stored.get(id))) {
                put(shard, id, next);
            }
        });
    }

    /** Follows a correction of the shard's time. */
    static void limitTimes(ShardWriter shard, long maxTimeMs) {
        listAll(shard)
                .forEach((id, horizon) ->
                        put(shard, id, new Horizon(horizon.position(), Math.min(horizon.timeMs(), maxTimeMs))));
    }

    private static void put(ShardWriter shard, MailboxId id, Horizon horizon) {
        byte[] key = Keys.of(Keys.MAILBOX_HORIZON, id);
        if (horizon.equals(shard.getHorizon())) {
            shard.rows.delete(META, key);
        } else {
            shard.rows.put(
                    META,
                    key,
                    new Encoder()
                            .putVarint(horizon.position())
                            .putVarint(horizon.timeMs())
                            .build());
        }
    }

    private static Horizon decode(byte[] value) {
        Decoder in = new Decoder(value);
        return new Horizon(in.readVarint(), in.readVarint());
    }
}
