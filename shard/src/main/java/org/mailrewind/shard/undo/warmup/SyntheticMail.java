package org.mailrewind.shard.undo.warmup;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.ExpungeMessages;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.model.Address;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.SieveScript;

/** Fills a {@link ScratchShard} with the kinds of mail and verbs that most mailboxes have. */
final class SyntheticMail {
    private static final long INBOX_ID = 1;
    private static final long JUNK_ID = 2;
    private static final int MAX_DELIVERY_COUNT = 12;
    private static final int LARGE_MAILBOX_DELIVERY_COUNT = 250;
    private static final int MAILBOXES_PER_LARGE_MAILBOX = 200;

    private static final String EMAIL = """
            Received: from mail.sender.invalid (mail.sender.invalid [192.0.2.1])
            \tby mx.warm-up.invalid with ESMTPS; Wed, 1 Jan 2020 00:00:00 +0000
            Message-ID: <%d@sender.invalid>
            Date: Wed, 1 Jan 2020 00:00:00 +0000
            From: %s <sender%d@host%d.invalid>
            To: user@warm-up.invalid
            Subject: %s
            List-Id: <list.sender.invalid>
            X-Score: %d
            X-Label: label%d
            Content-Type: text/plain; charset=utf-8

            Text
            """.replace("\n", "\r\n");

    private static final List<String> PHRASES =
            List.of("Plain words", "\"Quoted, words\"", "=?UTF-8?Q?Encoded_w=C3=B6rds?=", "=?UTF-8?B?V8O2cmRz?=");

    static final FilterScript ACTIVE_FILTER = FilterScript.newBuilder()
            .setVersion(1)
            .setSource(createScript(0, false))
            .build();

    private final ScratchShard shard;
    private final SplittableRandom random = new SplittableRandom(1);
    private final SieveScript script = FilterEvaluator.compile(ACTIVE_FILTER.getSource());
    private long mailboxCount;
    private long emailCount;

    SyntheticMail(ScratchShard shard) {
        this.shard = shard;
        applyControl(ControlRequest.newBuilder().setActivateFilter(ACTIVE_FILTER));
    }

    /** Returns the active script for {@code variant} 0. Other variants differ in keys, and optionally in structure. */
    static String createScript(int variant, boolean isRestructured) {
        return """
            require ["fileinto", "envelope", "relational", "comparator-i;ascii-numeric"];
            %s
            if envelope :domain :is "from" ["relay.invalid", "proxy.invalid"] { discard; stop; }
            if address :domain :matches "from" ["*.test", "*%d.invalid"] { discard; stop; }
            if anyof (size :over 9M, not exists "Date", header :contains "Subject" ["prize", "offer"]) { fileinto "Junk"; stop; }
            if header :value "ge" :comparator "i;ascii-numeric" "X-Score" "%d" { fileinto "Junk"; stop; }
            if header :contains "X-Label" "label%d" { fileinto "Junk"; }
            elsif allof (exists "List-Id", address :localpart :is "from" "sender1") { fileinto "Archive"; }
            """.formatted(
                        isRestructured ? "if header :matches \"Received\" \"*dial*up*\" { stop; }" : "",
                        variant,
                        6 + 2 * variant,
                        variant);
    }

    void createMailboxes(int count) throws InterruptedException {
        for (int index = 0; index < count; index++) {
            checkInterruption();
            String address = formatAddress(++mailboxCount);
            applyControl(ControlRequest.newBuilder()
                    .setCreateMailboxes(CreateMailboxes.newBuilder()
                            .addAccounts(Account.newBuilder().setAddress(address))));
            int deliveryCount = mailboxCount % MAILBOXES_PER_LARGE_MAILBOX == 0
                    ? LARGE_MAILBOX_DELIVERY_COUNT
                    : random.nextInt(MAX_DELIVERY_COUNT);
            for (int number = 1; number <= deliveryCount; number++) {
                deliverEmail(address);
                applyUserVerb(address, 1 + random.nextInt((number + 1) / 2));
                applyUserVerb(address, 1 + random.nextInt((number + 1) / 2));
            }
        }
    }

    /**
     * Applies verbs to the newest {@code count} mailboxes. After a cutover they meet guards, retired UIDs and notices, for
     * which the JVM would otherwise recompile the live write path during the first commit.
     */
    void useMailboxes(int count) throws InterruptedException {
        for (int index = 0; index < count; index++) {
            checkInterruption();
            String address = formatAddress(mailboxCount - index);
            deliverEmail(address);
            for (int number = 0; number < MAX_DELIVERY_COUNT; number++) {
                applyUserVerb(address, 1 + random.nextInt(MAX_DELIVERY_COUNT / 2));
            }
        }
    }

    private static void checkInterruption() throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    private static String formatAddress(long mailboxNumber) {
        return "user" + mailboxNumber + "@warm-up.invalid";
    }

    private void deliverEmail(String address) {
        ByteString data = ByteString.copyFromUtf8(EMAIL.formatted(
                ++emailCount,
                choosePhrase(),
                random.nextInt(8),
                random.nextInt(10),
                choosePhrase(),
                random.nextInt(10),
                random.nextInt(10)));
        DeliverEmail deliver = DeliverEmail.newBuilder()
                .setEnvelope(
                        Envelope.newBuilder().setSender("sender@sender.invalid").setRecipient(address))
                .setContent(EmailContent.newBuilder().setData(data))
                .setFingerprint(ByteString.copyFromUtf8(Long.toString(emailCount)))
                .build();
        IncomingEmail email = new IncomingEmail(deliver.getContent(), () -> {
            throw new IllegalStateException("the email is inline");
        });
        Verdict verdict = FilterEvaluator.evaluate(
                script,
                deliver.getEnvelope(),
                data.size(),
                ByteBuffer.wrap(email.getHeader()),
                email.openSource(),
                _ -> true,
                DuplicateTracker.EMPTY);
        applyRequest(
                MailboxCommand.newBuilder()
                        .setEmail(email.summarize())
                        .setFilterVersion(ACTIVE_FILTER.getVersion())
                        .setVerdict(verdict),
                MailboxRequest.newBuilder().setAddress(address).setDeliver(deliver));
    }

    private void applyUserVerb(String address, long uid) {
        Selection selection = Selection.newBuilder()
                .setFolderId(random.nextInt(4) == 0 ? JUNK_ID : INBOX_ID)
                .setUids(UidSet.of(uid).toProto())
                .build();
        MailboxRequest.Builder request = MailboxRequest.newBuilder().setAddress(address);
        TransferMessages.Builder transfer = TransferMessages.newBuilder()
                .setSelection(selection)
                .setDestination(random.nextBoolean() ? "Archive" : "Trash");
        switch (random.nextInt(16)) {
            case 0, 1 -> request.setMove(transfer);
            case 2 -> request.setCopy(transfer);
            case 3, 4, 5 -> request.setStoreFlags(createStore(selection, "\\Seen"));
            case 6 -> request.setStoreFlags(createStore(selection, random.nextBoolean() ? "\\Flagged" : "$Label"));
            case 7 -> {
                applyRequest(MailboxCommand.newBuilder(), request.setStoreFlags(createStore(selection, "\\Deleted")));
                request.setExpunge(ExpungeMessages.newBuilder().setSelection(selection));
            }
            default ->
                request.setFetchMessages(FetchMessages.newBuilder()
                        .setFolderId(selection.getFolderId())
                        .setUids(selection.getUids())
                        .setShow(random.nextBoolean() ? ShownLevel.SHOWN_LEVEL_BODY : ShownLevel.SHOWN_LEVEL_METADATA));
        }
        applyRequest(MailboxCommand.newBuilder(), request);
    }

    private static StoreFlags.Builder createStore(Selection selection, String flag) {
        return StoreFlags.newBuilder()
                .setSelection(selection)
                .setOperation(FlagOperation.FLAG_OPERATION_ADD)
                .setFlags(Flags.parse(List.of(flag)));
    }

    private String choosePhrase() {
        return PHRASES.get(random.nextBoolean() ? 0 : random.nextInt(PHRASES.size()));
    }

    private void applyRequest(MailboxCommand.Builder command, MailboxRequest.Builder request) {
        command.setMailboxId(MailboxId.of(new Address(request.getAddress())).value())
                .setRequest(request.setClientAddress("192.0.2.2"));
        shard.applyCommand(Command.newBuilder().setMailbox(command));
    }

    private void applyControl(ControlRequest.Builder request) {
        shard.applyCommand(Command.newBuilder().setControl(request));
    }
}
