package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The replies that clients may still be waiting for, which make a retried write apply once.
 *
 * <p>A client that reports its completed requests has the sequences of its replies mirrored in the heap, so the table's
 * changes cannot be rolled back: make them last in a command.
 * The other clients, one per admin request, have no bound on their number. Their replies
 * are only rows, and expire one by one.
 */
public final class ReplyTable {
    /** Bounds the time that one call of {@link #expireClients} occupies the apply thread. */
    static final int MAX_EXPIRED_REPLY_COUNT = 2048;

    private static final class Client {
        final LongSortedSet sequences = new LongAVLTreeSet();
        long completedBelow;
        long lastTimeMs;
    }

    private final Rows rows;
    private final Long2ObjectMap<Client> clients = new Long2ObjectOpenHashMap<>();

    public ReplyTable(ShardWriter shard) {
        rows = shard.rows;
        try (Cursor cursor = rows.scanPrefix(META, Keys.start(Keys.CLIENT).build())) {
            while (cursor.next()) {
                Client client = getClient(new Decoder(cursor.getKey(), 1).readOrdered());
                Decoder value = new Decoder(cursor.getValue());
                client.completedBelow = value.readVarint();
                client.lastTimeMs = value.readVarint();
            }
        }
    }

    /** Returns whether the client has stopped waiting for this request, which must then never apply. */
    public boolean isCompleted(long clientId, long sequence) {
        Client client = clients.get(clientId);
        return client != null && sequence < client.completedBelow;
    }

    public byte @Nullable [] findReply(long clientId, long sequence) {
        Client client = clients.get(clientId);
        return client == null || client.sequences.contains(sequence)
                ? rows.get(META, getReplyKey(clientId, sequence))
                : null;
    }

    /** Stores a reply, and drops those below {@code completedBelow}. */
    public void putReply(long clientId, long sequence, byte[] reply, long completedBelow, long timeMs) {
        rows.put(META, getReplyKey(clientId, sequence), reply);
        Client client = getClient(clientId);
        client.sequences.add(sequence);
        client.completedBelow = Math.max(client.completedBelow, completedBelow);
        client.lastTimeMs = timeMs;
        deleteReplies(clientId, client, client.completedBelow);
        byte[] value =
                new Encoder().putVarint(client.completedBelow).putVarint(timeMs).build();
        rows.put(META, Keys.of(Keys.CLIENT, clientId), value);
    }

    /** Stores the reply to an admin request as a row that expires by {@code timeMs}, without using the heap. */
    public void putAdminReply(long clientId, long sequence, byte[] reply, long timeMs) {
        if (clients.containsKey(clientId)) {
            // findReply knows only the mirrored sequences of a mirrored clientId.
            putReply(clientId, sequence, reply, 0, timeMs);
            return;
        }
        rows.put(META, getReplyKey(clientId, sequence), reply);
        Encoder expiryKey = Keys.start(Keys.REPLY_EXPIRY).putOrdered(timeMs);
        rows.put(META, expiryKey.putOrdered(clientId).putOrdered(sequence).build(), Keys.EMPTY_VALUE);
    }

    /** Forgets the clients whose last write preceded {@code timeMs}. */
    public void expireClients(long timeMs) {
        for (long clientId : clients.keySet().toLongArray()) {
            if (clients.get(clientId).lastTimeMs < timeMs) {
                deleteReplies(clientId, clients.remove(clientId), Long.MAX_VALUE);
                rows.delete(META, Keys.of(Keys.CLIENT, clientId));
            }
        }
        expireUnmirroredReplies(Math.max(0, timeMs));
    }

    private void expireUnmirroredReplies(long timeMs) {
        try (Cursor cursor =
                rows.scan(META, Keys.start(Keys.REPLY_EXPIRY).build(), Keys.of(Keys.REPLY_EXPIRY, timeMs))) {
            for (int count = 0; count < MAX_EXPIRED_REPLY_COUNT && cursor.next(); count++) {
                Decoder key = new Decoder(cursor.getKey(), 1);
                key.readOrdered();
                long clientId = key.readOrdered();
                if (!clients.containsKey(clientId)) {
                    rows.delete(META, getReplyKey(clientId, key.readOrdered()));
                }
                rows.delete(META, cursor.getKey());
            }
        }
    }

    private void deleteReplies(long clientId, Client client, long belowSequence) {
        while (!client.sequences.isEmpty() && client.sequences.firstLong() < belowSequence) {
            long sequence = client.sequences.firstLong();
            client.sequences.remove(sequence);
            rows.delete(META, getReplyKey(clientId, sequence));
        }
    }

    private Client getClient(long clientId) {
        return clients.computeIfAbsent(clientId, _ -> loadClient(clientId));
    }

    private Client loadClient(long clientId) {
        Client client = new Client();
        byte[] prefix = Keys.of(Keys.REPLY, clientId);
        try (Cursor cursor = rows.scanPrefix(META, prefix)) {
            while (cursor.next()) {
                client.sequences.add(new Decoder(cursor.getKey(), prefix.length).readOrdered());
            }
        }
        return client;
    }

    static byte[] getReplyKey(long clientId, long sequence) {
        return Keys.start(Keys.REPLY).putOrdered(clientId).putOrdered(sequence).build();
    }
}
