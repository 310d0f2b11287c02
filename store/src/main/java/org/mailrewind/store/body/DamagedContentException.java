package org.mailrewind.store.body;

/**
 * Bytes of an email do not match their end-to-end digest. It is no {@link org.mailrewind.store.kv.StorageException}, because
 * every replica may have the same bytes: it fails one email, and never takes a replica out of service.
 */
public final class DamagedContentException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Takes a {@code description} of the bytes that quotes no mail. */
    public DamagedContentException(String description) {
        super(description + " differs from the received bytes");
    }
}
