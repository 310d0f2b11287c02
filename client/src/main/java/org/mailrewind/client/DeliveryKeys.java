package org.mailrewind.client;

import java.util.Comparator;
import org.mailrewind.client.proto.DeliveryKey;

/** The order in which shards and their caller select the newest deliveries. */
public final class DeliveryKeys {
    public static final Comparator<DeliveryKey> OLDEST_FIRST = Comparator.comparingLong(DeliveryKey::getTimeMs)
            .thenComparingLong(DeliveryKey::getPosition)
            .thenComparing(DeliveryKey::getAddress);

    private DeliveryKeys() {}
}
