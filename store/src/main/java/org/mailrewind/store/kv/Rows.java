package org.mailrewind.store.kv;

/** Writable rows. A read sees earlier writes, but an open cursor does not see later ones. */
public interface Rows extends RowReader {
    void put(Family family, byte[] key, byte[] value);

    void delete(Family family, byte[] key);
}
