package org.mailrewind.smtp;

/** The two protocols that a session can speak. */
public enum SmtpDialect {
    /** RFC 5321: one reply to the email, for all recipients. */
    SMTP,
    /** RFC 2033: one reply to the email for each accepted recipient. */
    LMTP
}
