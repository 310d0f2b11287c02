package org.mailrewind.shard.filter;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.sieve.OutboundAction;

/** Decides from one delivery alone which of a script's outbound actions lead to mail (RFC 5228 4.2, RFC 5230, RFC 3834). */
public final class OutgoingPolicy {
    /** Names each mailbox that has forwarded an email. Dovecot uses the same field. */
    public static final String FORWARDER_FIELD = "X-Sieve-Redirected-From";

    /** Postfix's {@code hopcount_limit}. It ends a loop through a system that removes the other fields. */
    private static final int MAX_RECEIVED_FIELD_COUNT = 50;

    private static final int MAX_ALIAS_CANDIDATE_COUNT = 50;

    private static final List<String> RECIPIENT_FIELDS =
            List.of("To", "Cc", "Bcc", "Resent-To", "Resent-Cc", "Resent-Bcc");

    private static final Pattern AUTOMATED_SENDER = Pattern.compile(
            "(?i)(mailer-daemon|listserv|majordomo|no-?reply|do-?not-?reply|owner-.*|.*-(request|owner|bounces))(\\+.*)?@[^@]*");

    /** A field with one of these lower-case names prevents a vacation reply if the pattern occurs in its value. */
    private static final Map<String, Pattern> SUPPRESSING_FIELDS = Map.of(
            "auto-submitted", Pattern.compile("(?i)^(?!\\s*no\\b)"),
            "precedence", Pattern.compile("(?i)\\b(bulk|junk|list)\\b"),
            "x-auto-response-suppress", Pattern.compile("(?i)\\b(all|oof)\\b"),
            "content-type", Pattern.compile("(?i)^\\s*multipart/report"));

    private static final Set<String> LIST_FIELDS = Set.of(
            "list-id", "list-help", "list-subscribe", "list-unsubscribe", "list-post", "list-owner", "list-archive");

    private final FilterChain.Input input;
    private final HeaderBlock header;
    private final String sender;

    OutgoingPolicy(FilterChain.Input input) {
        this.input = input;
        header = HeaderBlock.of(input.header());
        sender = input.envelope().getSender();
    }

    /** Returns whether {@link #prepareMail} may read the values of the header fields named {@code name}. */
    static boolean mayReadField(String name) {
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        return LIST_FIELDS.contains(lowerCaseName)
                || SUPPRESSING_FIELDS.containsKey(lowerCaseName)
                || Stream.concat(RECIPIENT_FIELDS.stream(), Stream.of(FORWARDER_FIELD, "Delivered-To"))
                        .anyMatch(name::equalsIgnoreCase);
    }

    /** Returns null if {@code action} must send nothing for an email with this {@code verdict}. */
    @Nullable
    OutgoingMail prepareMail(OutboundAction action, Verdict verdict) {
        return switch (action) {
            case OutboundAction.Redirect redirect ->
                isLoop(redirect.address())
                        ? null
                        : startMail(OutgoingKind.OUTGOING_KIND_FORWARD, redirect.address())
                                .setSender(sender)
                                .build();
            case OutboundAction.Reject reject ->
                sender.isEmpty()
                        ? null
                        : startMail(OutgoingKind.OUTGOING_KIND_REJECTION, sender)
                                .setText(reject.reason())
                                .setIsDeliveryFailure(reject.isDeliveryFailure())
                                .build();
            case OutboundAction.Vacation vacation ->
                isAutomated() || isDisposed(verdict) ? null : prepareReply(vacation);
        };
    }

    private boolean isLoop(String recipient) {
        return normalizeAddress(recipient).equals(normalizeAddress(input.address()))
                || countOwnFields(FORWARDER_FIELD) > 0
                || countOwnFields("Delivered-To") > (hasMtaDeliveryField() ? 2 : 1)
                || header.streamFields("Received").count() > MAX_RECEIVED_FIELD_COUNT;
    }

    /** An MTA can add a Delivered-To for this very delivery, above its own Received field and so below this system's. */
    private boolean hasMtaDeliveryField() {
        return header.streamFields()
                .dropWhile(field -> !field.hasName("Received"))
                .skip(1)
                .takeWhile(field -> !field.hasName("Received"))
                .anyMatch(field -> field.hasName("Delivered-To")
                        && normalizeAddress(field.getValue().strip()).equals(normalizeAddress(input.address())));
    }

    private long countOwnFields(String name) {
        return streamAddresses(name)
                .map(OutgoingPolicy::normalizeAddress)
                .filter(normalizeAddress(input.address())::equals)
                .count();
    }

    private boolean isAutomated() {
        return sender.isEmpty()
                || AUTOMATED_SENDER.matcher(sender).matches()
                || header.streamFields().anyMatch(field -> {
                    String name = field.getName().toLowerCase(Locale.ROOT);
                    Pattern pattern = SUPPRESSING_FIELDS.get(name);
                    return LIST_FIELDS.contains(name)
                            || (pattern != null
                                    && pattern.matcher(field.getValue()).find());
                });
    }

    private static boolean isDisposed(Verdict verdict) {
        return verdict.getTargetsList().stream().anyMatch(target -> DisposalFolders.contains(target.getFolder()));
    }

    private @Nullable OutgoingMail prepareReply(OutboundAction.Vacation vacation) {
        Set<String> ownAddresses = Stream.concat(
                        Stream.of(input.address(), input.envelope().getRecipient()), vacation.addresses().stream())
                .flatMap(OutgoingPolicy::streamTagVariants)
                .collect(Collectors.toSet());
        if (ownAddresses.contains(normalizeAddress(sender))) {
            return null;
        }
        OutgoingMail.Builder mail = startMail(OutgoingKind.OUTGOING_KIND_VACATION, sender);
        if (streamRecipients().noneMatch(ownAddresses::contains)) {
            // Other shards store the aliases, and a delivery must not wait for them.
            mail.addAllAliasCandidates(streamRecipients()
                    .filter(address -> address.length() <= Address.MAX_LENGTH_BYTES)
                    .distinct()
                    .limit(MAX_ALIAS_CANDIDATE_COUNT)
                    .toList());
            if (mail.getAliasCandidatesCount() == 0) {
                return null;
            }
        }
        if (vacation.subject() != null) {
            mail.setSubject(vacation.subject());
        }
        return mail.setText(vacation.reason())
                .setIsMime(vacation.isMime())
                .setFrom(Objects.requireNonNullElse(
                        vacation.from(), input.envelope().getRecipient()))
                .setReplyHash(ByteBuffer.wrap(DigestUtils.sha256(normalizeAddress(sender) + "\n" + vacation.handle()))
                        .getLong())
                .setPeriodMs(vacation.period().toMillis())
                .build();
    }

    private Stream<String> streamRecipients() {
        return RECIPIENT_FIELDS.stream().flatMap(this::streamAddresses).flatMap(OutgoingPolicy::streamTagVariants);
    }

    private Stream<String> streamAddresses(String fieldName) {
        return header.parseMailboxes(fieldName).map(mailbox -> mailbox.localPart() + "@" + mailbox.domain());
    }

    /** Returns {@code address}, normalized, with and without its {@code +tag}. */
    private static Stream<String> streamTagVariants(String address) {
        String normalized = normalizeAddress(address);
        int tagStart = normalized.indexOf('+');
        int domainStart = normalized.lastIndexOf('@');
        return tagStart > 0 && tagStart < domainStart
                ? Stream.of(normalized, normalized.substring(0, tagStart) + normalized.substring(domainStart))
                : Stream.of(normalized);
    }

    private static String normalizeAddress(String address) {
        try {
            return new Address(address).getComparisonKey();
        } catch (IllegalArgumentException _) {
            // No mailbox has such an address, but a correspondent may.
            return address.toLowerCase(Locale.ROOT);
        }
    }

    private static OutgoingMail.Builder startMail(OutgoingKind kind, String recipient) {
        return OutgoingMail.newBuilder()
                .setAction(OutgoingAction.newBuilder().setKind(kind).setRecipient(recipient));
    }
}
