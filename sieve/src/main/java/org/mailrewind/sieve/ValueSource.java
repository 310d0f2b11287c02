package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.mime.Address;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.HeaderField;

/** Extracts the UTF-8 values that a test compares with its keys. Equal sources are extracted once per email. */
interface ValueSource {
    List<ByteRange> extractValues(Evaluation evaluation);

    /** The decoded value of each field in a header slot. */
    record HeaderText(int slot) implements ValueSource {
        @Override
        public List<ByteRange> extractValues(Evaluation evaluation) {
            List<HeaderField> fields = evaluation.getFields(slot);
            List<ByteRange> values = new ArrayList<>(fields.size());
            for (HeaderField field : fields) {
                values.add(field.decodeValue());
            }
            return values;
        }
    }

    /** One part of each address in a header slot. An address that lacks a local part or domain has only ALL. */
    record HeaderAddresses(int slot, AddressPart part) implements ValueSource {
        @Override
        public List<ByteRange> extractValues(Evaluation evaluation) {
            List<Address.Mailbox> mailboxes = evaluation.getMailboxes(slot);
            List<ByteRange> values = new ArrayList<>(mailboxes.size());
            for (Address.Mailbox mailbox : mailboxes) {
                addPart(values, part, mailbox.localPart(), mailbox.domain());
            }
            return values;
        }
    }

    /** One part of the envelope sender or recipient. Every part of the null sender is empty (RFC 5228 5.4). */
    record Envelope(boolean isSender, AddressPart part) implements ValueSource {
        @Override
        public List<ByteRange> extractValues(Evaluation evaluation) {
            String address = isSender
                    ? evaluation.getInput().sender()
                    : evaluation.getInput().recipient();
            if (address.isEmpty()) {
                return List.of(ByteRange.EMPTY);
            }
            int separatorIndex = address.lastIndexOf('@');
            List<ByteRange> values = new ArrayList<>(1);
            if (separatorIndex < 0) {
                addPart(values, part, address, "");
            } else {
                addPart(values, part, address.substring(0, separatorIndex), address.substring(separatorIndex + 1));
            }
            return values;
        }
    }

    private static void addPart(List<ByteRange> values, AddressPart part, String localPart, String domain) {
        String value = part.extract(localPart, domain);
        if (localPart.isEmpty() || domain.isEmpty()) {
            value = part != AddressPart.ALL ? null : domain.isEmpty() ? localPart : value;
        }
        if (value != null) {
            values.add(ByteRange.of(value));
        }
    }
}
