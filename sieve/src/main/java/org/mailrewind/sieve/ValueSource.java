package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.Address;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.Bytes;

/** Extracts the UTF-8 values that a test compares with its keys. Equal sources are extracted once per email. */
interface ValueSource {
    /** What a local part can hold only between quotes. */
    Pattern QUOTED_CHARACTER = Pattern.compile("[ \\t\"\\\\()<>@,;:\\[\\]]");

    ByteRange[] extractValues(Evaluation evaluation);

    /** The decoded value of each field in a header slot. */
    record HeaderText(int slot) implements ValueSource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            evaluation.addSlotSteps(slot);
            ByteRange[] values = evaluation.getHeaders().decodeValues(slot, evaluation.getVersion());
            for (int index = 0; index < values.length; index++) {
                values[index] = evaluation.trimDecodedValue(values[index]);
                evaluation.addFieldMemory(values[index]);
            }
            return values;
        }
    }

    /** One part of each address in a header slot. An address that lacks a local part or domain has only ALL. */
    record HeaderAddresses(int slot, AddressPart part) implements ValueSource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            if (evaluation.getHeaders().getFieldCount(slot) == 0) {
                return toArray(null);
            }
            evaluation.addSlotSteps(slot);
            ByteRange address = evaluation.getHeaders().findPlainAddress(slot);
            if (address == null) {
                List<ByteRange> values = new ArrayList<>();
                extractParts(evaluation, part, evaluation.getHeaders().parseMailboxes(slot))
                        .forEach(value -> {
                            evaluation.addMemory(Evaluation.VALUE_OVERHEAD_BYTES + value.getArray().length);
                            values.add(value);
                        });
                return values.toArray(ByteRange[]::new);
            }
            int separatorIndex = Bytes.find(address.getArray(), address.getStart(), address.getEnd(), '@');
            return toArray(part.extract(address, separatorIndex));
        }
    }

    /**
     * One part of the envelope sender or recipient. Every part of the null sender is empty (RFC 5228 5.4), but its count
     * is zero (RFC 5231 4.2).
     */
    record Envelope(boolean isSender, AddressPart part, boolean isCounted) implements ValueSource {
        @Override
        public ByteRange[] extractValues(Evaluation evaluation) {
            String address = isSender
                    ? evaluation.getInput().sender()
                    : evaluation.getInput().recipient();
            if (address.isEmpty()) {
                return toArray(isCounted && evaluation.hasVersion3() ? null : ByteRange.EMPTY);
            }
            int separatorIndex = address.lastIndexOf('@');
            if (separatorIndex < 0) {
                return toArray(extractPart(evaluation, part, address, "", false));
            }
            String localPart = address.substring(0, separatorIndex);
            boolean isQuoted = localPart.startsWith("\"");
            if (evaluation.hasVersion3() && isQuoted) {
                // RFC 5321 4.1.2: all quoted forms of a local part are equivalent.
                localPart = localPart.replaceAll("\\\\(.)|\"", "$1");
            }
            return toArray(extractPart(
                    evaluation,
                    part,
                    localPart,
                    address.substring(separatorIndex + 1),
                    isQuoted && Address.hasMisplacedDot(localPart)));
        }
    }

    static Stream<ByteRange> extractParts(Evaluation evaluation, AddressPart part, Stream<Address.Mailbox> mailboxes) {
        return mailboxes
                .map(mailbox ->
                        extractPart(evaluation, part, mailbox.localPart(), mailbox.domain(), mailbox.hasQuotedDots()))
                .filter(Objects::nonNull);
    }

    /** A whole address has the quotes that its local part needs. */
    private static @Nullable ByteRange extractPart(
            Evaluation evaluation, AddressPart part, String localPart, String domain, boolean hasQuotedDots) {
        if (part != AddressPart.ALL && (localPart.isEmpty() || domain.isEmpty())) {
            return null;
        }
        ByteRange localBytes = ByteRange.of(localPart);
        if (domain.isEmpty()) {
            return localBytes;
        }
        if (part == AddressPart.ALL
                && evaluation.hasVersion3()
                && (hasQuotedDots || QUOTED_CHARACTER.matcher(localPart).find())) {
            return ByteRange.of("\"" + localPart.replaceAll("[\"\\\\]", "\\\\$0") + "\"@" + domain);
        }
        return part.extract(ByteRange.of(localPart + "@" + domain), localBytes.getLength());
    }

    private static ByteRange[] toArray(@Nullable ByteRange value) {
        return value == null ? new ByteRange[0] : new ByteRange[] {value};
    }
}
