package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** The quota that a mailbox's running COPY commands hold for their later pages. Use an instance within one command. */
public final class QuotaReservations {
    /** Counts from a COPY's latest page. Front-ends wait only seconds for a page. */
    public static final long TIMEOUT_MS = Duration.ofMinutes(1).toMillis();

    private record Reservation(long timeMs, long sizeBytes) {}

    private final ShardWriter shard;
    private final byte[] key;
    private final Map<Long, Reservation> reservationsById = new TreeMap<>();

    public QuotaReservations(ShardWriter shard, MailboxId mailbox) {
        this.shard = shard;
        key = Keys.of(mailbox, Keys.QUOTA_RESERVATIONS);
        byte[] value = shard.rows.get(STATE, key);
        if (value == null) {
            return;
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        while (in.hasRemaining()) {
            long id = in.readFixed();
            Reservation reservation = new Reservation(in.readVarint(), in.readVarint());
            // The difference is negative after a correction of the shard's time.
            if (Math.abs(shard.getTimeMs() - reservation.timeMs()) < TIMEOUT_MS) {
                reservationsById.put(id, reservation);
            }
        }
    }

    public int getCount() {
        return reservationsById.size();
    }

    public long getTotalBytes() {
        return reservationsById.values().stream()
                .mapToLong(Reservation::sizeBytes)
                .sum();
    }

    /** Returns zero if the reservation is unknown or has expired. */
    public long getBytes(long id) {
        Reservation reservation = reservationsById.get(id);
        return reservation == null ? 0 : reservation.sizeBytes();
    }

    /** Renews a reservation, or removes it if {@code sizeBytes} is not positive. */
    public void setBytes(long id, long sizeBytes) {
        if (sizeBytes > 0) {
            reservationsById.put(id, new Reservation(shard.getTimeMs(), sizeBytes));
        } else if (reservationsById.remove(id) == null) {
            return;
        }
        if (reservationsById.isEmpty()) {
            shard.rows.delete(STATE, key);
            return;
        }
        Encoder value = new Encoder().putVarint(shard.getTimeMs());
        reservationsById.forEach((reservationId, reservation) ->
                value.putFixed(reservationId).putVarint(reservation.timeMs()).putVarint(reservation.sizeBytes()));
        shard.rows.put(STATE, key, value.build());
    }
}
