package org.mailrewind.bench.incident;

/** The system flags that simulated users set. The bits are those of the verb API. */
public enum Flag {
    SEEN(1, "\\Seen"),
    ANSWERED(2, "\\Answered"),
    FLAGGED(4, "\\Flagged"),
    DELETED(8, "\\Deleted");

    private final int bit;
    private final String imapName;

    Flag(int bit, String imapName) {
        this.bit = bit;
        this.imapName = imapName;
    }

    public int getBit() {
        return bit;
    }

    public String getImapName() {
        return imapName;
    }
}
