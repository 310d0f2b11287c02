package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.DomainNames;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.ScannerFields;

/** Computes the header changes that rspamd's milter would make today to an email without a scan record. It infers the first scan's input from the stored header. */
final class Rescanner {
    /** Keeps an answer within one log command. */
    private static final int MAX_ANSWER_BYTES = 64 * 1024;

    private static final int MAX_HEADER_RECIPIENT_COUNT = 100;

    interface Scanner {
        RspamdReply scan(ScanRequest request) throws IOException, InterruptedException, UnknownInputException;
    }

    private Rescanner() {}

    static ScanAnswer rescan(ScanInput input, String envelopeRecipient, Scanner scanner)
            throws IOException, InterruptedException, UnknownInputException {
        SmtpClient client = input.client();
        if (client == null) {
            throw new UnknownInputException(SmtpClient.UNKNOWN_REASON);
        }
        OriginalEmail email = OriginalEmail.restore(input.content());
        String onlyRecipient = input.findOnlyRecipient();
        List<String> recipients = input.listKnownRecipients(envelopeRecipient);
        ByteString content = email.buildContent(_ -> false);
        RspamdReply reply = scanner.scan(ScanRequest.fromEnvelope(input.sender(), client, recipients, content));

        // Only a reply shows the names of the fields that this rspamd is configured to add.
        if (email.streamUpstreamFields().map(HeaderField::getName).anyMatch(reply::replacesField)) {
            content = email.buildContent(reply::replacesField);
            reply = scanner.scan(ScanRequest.fromEnvelope(input.sender(), client, recipients, content));
        }
        ScanComparison comparison = new ScanComparison(email, reply);
        comparison.checkContent();
        comparison.checkSender(input.sender());
        if (onlyRecipient == null) {
            comparison.checkRecipients();
            if (reply.isSpam() && !email.getFirstScan().isSpam()) {
                List<String> headerRecipients = email.listHeaderRecipients().stream()
                        .limit(MAX_HEADER_RECIPIENT_COUNT)
                        .toList();
                List<String> possibleRecipients = Stream.concat(recipients.stream(), headerRecipients.stream())
                        .distinct()
                        .toList();
                // Without the MTA's record of the original recipients, To may name an alias of the known one.
                long recipientCount = input.originalRecipients().isEmpty()
                        ? Math.max(countRecipients(recipients), countRecipients(headerRecipients))
                        : countRecipients(possibleRecipients);
                if (input.hasSeveralRecipients() && recipientCount < 2) {
                    throw new UnknownInputException(
                            "it had an unknown recipient, whose settings may have decided the first scan");
                }
                if (possibleRecipients.size() > recipients.size()
                        && !scanner.scan(ScanRequest.fromEnvelope(input.sender(), client, possibleRecipients, content))
                                .isSpam()) {
                    throw new UnknownInputException("it is not spam if its To and Cc addresses were recipients");
                }
            }
        }
        if (comparison.mayLackUpstreamFlag()) {
            ByteString flaggedContent =
                    OriginalEmail.appendSpamFlag(content, email.getFirstScan().spamFieldName());
            if (comparison.explainsFirstScan(
                    scanner.scan(ScanRequest.fromEnvelope(input.sender(), client, recipients, flaggedContent)))) {
                throw new UnknownInputException(
                        "the first scan may have scored and removed an upstream X-Spam or other spam_header field");
            }
        }
        return buildAnswer(email, reply, comparison.computeDateDrift());
    }

    private static long countRecipients(List<String> addresses) {
        return addresses.stream().map(Rescanner::normalizeRecipient).distinct().count();
    }

    /** Ignores letter case, quoting, the tag and the domain's IDNA spelling. */
    private static String normalizeRecipient(String address) {
        int domainStart = address.lastIndexOf('@') + 1;
        String localPart = address.substring(0, domainStart).replaceAll("\\+[^@]*|[\"\\\\]", "");
        return (localPart + DomainNames.toAscii(address.substring(domainStart).toLowerCase(Locale.ROOT)))
                .toLowerCase(Locale.ROOT);
    }

    private static ScanAnswer buildAnswer(OriginalEmail email, RspamdReply reply, double dateDrift)
            throws UnknownInputException {
        FirstScan first = email.getFirstScan();
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        StringBuilder added = new StringBuilder(formatSpamField(first, reply));
        added.append(replaceScore(reply.addedFields(), reply.score(), reply.score() - dateDrift));
        HeaderField restoredSubject = email.getRestoredSubject();
        String subject = !reply.subject().isEmpty()
                ? reply.subject()
                : restoredSubject == null ? null : restoredSubject.getValue();
        if (subject != null) {
            added.append("Subject: ").append(subject).append("\r\n");
        }
        fields.writeBytes(added.toString().getBytes(UTF_8));
        // A replay removes every field with a scanner's name, but the filter saw those of an upstream scanner.
        email.streamUpstreamFields()
                .filter(field -> !reply.replacesField(field.getName()))
                .takeWhile(_ -> fields.size() <= MAX_ANSWER_BYTES)
                .forEach(field -> fields.writeBytes(field.getRawBytes()));
        return createAnswer(
                fields.toByteArray(), Stream.concat(reply.replacedNames().stream(), Stream.of(first.spamFieldName())));
    }

    static ScanAnswer createAnswer(byte[] addedFields, Stream<String> removedNames) throws UnknownInputException {
        ScanAnswer.Builder answer = ScanAnswer.newBuilder().setAddedFields(ByteString.copyFrom(addedFields));
        removedNames
                .filter(name -> !name.isEmpty() && !ScannerFields.isScannerField(name))
                .distinct()
                .forEach(answer::addRemovedFieldNames);
        if (answer.build().getSerializedSize() > MAX_ANSWER_BYTES) {
            throw new UnknownInputException("its scanner fields exceed " + MAX_ANSWER_BYTES + " bytes");
        }
        return answer.build();
    }

    /** Returns the line of the milter's {@code spam_header}, which no reply lists among its fields, or the empty string. */
    private static String formatSpamField(FirstScan first, RspamdReply reply) {
        boolean hadField = !first.spamFieldName().isEmpty();
        boolean hasField = reply.action().equals(first.action())
                ? hadField
                : reply.isSpam() && !reply.action().equals(RspamdReply.REWRITE_SUBJECT);
        String name = hadField ? first.spamFieldName() : reply.spamFieldName();
        boolean isInReply = HeaderBlock.of(reply.addedFields().getBytes(UTF_8)).findFirst(name) != null;
        return hasField && !isInReply ? name + ": " + (hadField ? first.spamFieldValue() : "Yes") + "\r\n" : "";
    }

    /** Replaces the total in {@code X-Spamd-Result} and {@code X-Spam-Status}. */
    private static String replaceScore(String fields, double oldScore, double newScore) {
        for (String format : List.of("[%.2f /", ", score=%.2f")) {
            fields = fields.replace(
                    String.format(Locale.ROOT, format, oldScore), String.format(Locale.ROOT, format, newScore));
        }
        return fields;
    }
}
