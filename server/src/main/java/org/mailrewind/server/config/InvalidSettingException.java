package org.mailrewind.server.config;

/** Thrown by a configuration record's constructor for a value that conflicts with the others. */
public final class InvalidSettingException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final String key;

    /** Creates the error for {@code key}, a dotted path relative to the record, such as {@code listeners.0.tls}. */
    public InvalidSettingException(String key, String message) {
        super(message);
        this.key = key;
    }

    String getKey() {
        return key;
    }
}
