package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.Address;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.Bytes;

/** Extracts the UTF-8 values that a test compares with its keys. Equal sources are extracted once per email. */
interface ValueSource {
    ByteRange[] extractValues(Evaluation evaluation);

    /** The decoded value of each field in a header slot. */
    record HeaderText(int slot) implements ValueSource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            return evaluation.getHeaders().decodeValues(slot);
        }
    }

    /** One part of each address in a header slot. An address that lacks a local part or domain has only ALL. */
    record HeaderAddresses(int slot, AddressPart part) implements ValueSource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            ByteRange address = evaluation.getHeaders().findPlainAddress(slot);
            if (address == null) {
                List<ByteRange> values = new ArrayList<>();
                extractParts(part, evaluation.getHeaders().parseMailboxes(slot)).forEach(value -> {
                    evaluation.addMemory(Evaluation.VALUE_OVERHEAD_BYTES + value.getArray().length);
                    values.add(value);
                });
                return values.toArray(ByteRange[]::new);
            }
            int separatorIndex = Bytes.find(address.getArray(), address.getStart(), address.getEnd(), '@');
            return toArray(part.extract(address, separatorIndex));
        }
    }

    /** One part of the envelope sender or recipient. Every part of the null sender is empty (RFC 5228 5.4). */
    record Envelope(boolean isSender, AddressPart part) implements ValueSource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            String address = isSender
                    ? evaluation.getInput().sender()
                    : evaluation.getInput().recipient();
            if (address.isEmpty()) {
                return new ByteRange[] {ByteRange.EMPTY};
            }
            int separatorIndex = address.lastIndexOf('@');
            ByteRange value = separatorIndex < 0
                    ? extractPart(part, address, "")
                    : extractPart(part, address.substring(0, separatorIndex), address.substring(separatorIndex + 1));
            return toArray(value);
        }
    }

    static Stream<ByteRange> extractParts(AddressPart part, Stream<Address.Mailbox> mailboxes) {
        return mailboxes
                .map(mailbox -> extractPart(part, mailbox.localPart(), mailbox.domain()))
                .filter(Objects::nonNull);
    }

    private static @Nullable ByteRange extractPart(AddressPart part, String localPart, String domain) {
        if (part != AddressPart.ALL && (localPart.isEmpty() || domain.isEmpty())) {
            return null;
        }
        ByteRange localBytes = ByteRange.of(localPart);
        return domain.isEmpty()
                ? localBytes
                : part.extract(ByteRange.of(localPart + "@" + domain), localBytes.getLength());
    }

    private static ByteRange[] toArray(@Nullable ByteRange value) {
        return value == null ? new ByteRange[0] : new ByteRange[] {value};
    }
}
