package org.mailrewind.imap.session;

/** The capabilities that change a session's responses once they are enabled (RFC 5161). */
public enum Extension {
    CONDSTORE("CONDSTORE"),
    QRESYNC("QRESYNC"),
    UTF8_ACCEPT("UTF8=ACCEPT"),
    IMAP4REV2("IMAP4rev2");

    private final String capability;

    Extension(String capability) {
        this.capability = capability;
    }

    public String getCapability() {
        return capability;
    }
}
