package org.mailrewind.cli.migration;

import java.io.ByteArrayOutputStream;

/** Converts stored mail to its wire form. */
final class LineEndings {
    private LineEndings() {}

    /** Turns each bare LF into CRLF. An email whose first line ends in CRLF is in wire form already, and is kept exact. */
    static byte[] convertToCrlf(byte[] email) {
        ByteArrayOutputStream converted = new ByteArrayOutputStream(email.length + email.length / 32);
        int copiedBytes = 0;
        for (int index = 0; index < email.length; index++) {
            if (email[index] != '\n') {
                continue;
            }
            if (index == 0 || email[index - 1] != '\r') {
                converted.write(email, copiedBytes, index - copiedBytes);
                converted.write('\r');
                copiedBytes = index;
            } else if (converted.size() == 0) {
                return email;
            }
        }
        converted.write(email, copiedBytes, email.length - copiedBytes);
        return converted.toByteArray();
    }
}
