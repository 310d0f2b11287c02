package org.mailrewind.shard.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.Target;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.filter.OutgoingActions;
import org.mailrewind.store.Folder;
import org.mailrewind.store.HistoryTable;
import org.mailrewind.store.OutboxTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes messages of a replica that is out of service durably, as one Maildir per mailbox. It skips damaged rows. */
final class MaildirDump {
    private static final Logger LOG = LoggerFactory.getLogger(MaildirDump.class);
    private static final int ACCOUNT_PAGE_SIZE = 1024;
    private static final String DISCARDED_SUFFIX = ".discarded";
    private static final String REMOVED_SUFFIX = ".removed";

    /** Tells an import that the Maildir is complete without the control files of an export. */
    private static final String KEPT_MARKER_FILE = "mailrewind-kept";

    private static final int MAX_FILE_NAME_LENGTH = 255;

    private final Path root;
    private final long minFreeBytes;
    private final Set<Long> undos = new TreeSet<>();
    private long messageCount;

    MaildirDump(Path root, long minFreeBytes) {
        this.root = root;
        this.minFreeBytes = minFreeBytes;
    }

    /** Writes the messages that verbs after {@code position} have created, and returns their number. */
    long writeEmailsAfter(ShardReader shard, long position) throws IOException {
        visitAccounts(shard, account -> writeMailbox(shard, account, position));
        if (!undos.isEmpty()) {
            LOG.warn(
                    "The history that is kept in {} has cutovers of the undos {}; repeat those that `undo list` lacks",
                    root,
                    undos.stream().map(Diffs::formatUndoId).toList());
        }
        return messageCount;
    }

    /** Skips the rest of an account whose rows are damaged. */
    static void visitAccounts(ShardReader shard, Consumer<StoredAccount> visitor) throws IOException {
        try {
            skipIfDamaged("the remaining mailboxes", () -> {
                for (List<StoredAccount> page = shard.listAccounts(null, ACCOUNT_PAGE_SIZE);
                        !page.isEmpty();
                        page = shard.listAccounts(page.getLast().id(), ACCOUNT_PAGE_SIZE)) {
                    page.forEach(account -> skipIfDamaged(account.address(), () -> visitor.accept(account)));
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private void writeMailbox(ShardReader shard, StoredAccount account, long position) {
        StoredMailbox mailbox = shard.findMailbox(account.id());
        if (mailbox == null || mailbox.getVersion() <= position) {
            return;
        }
        String name = URLEncoder.encode(account.address(), UTF_8).replace("%40", "@");
        Path maildir = root.resolve(
                name.length() + DISCARDED_SUFFIX.length() <= MAX_FILE_NAME_LENGTH
                        ? name
                        : account.id().toString());
        LongSet restoredIds = collectRestoredIds(mailbox, position);
        for (Folder folder : mailbox.getFolders().listAll()) {
            mailbox.getMessages().visit(folder.getId(), 1, Folder.MAX_UID, message -> {
                skipIfDamaged("email " + message.emailId() + " of " + account.address(), () -> {
                    // A notice would describe an undo that the surviving history may lack.
                    if ((restoredIds.contains(message.id().value()) || mayBeCreatedAfter(mailbox, message, position))
                            && !mailbox.getEmails().get(message.emailId()).isRenderedNotice()) {
                        writeEmail(
                                mailbox, message.emailId(), message.uid(), message.flags(), maildir, folder.getName());
                    }
                });
                return true;
            });
        }
        writeDiscardedEmails(mailbox, position, maildir);
    }

    /** Returns the ids of the messages that cutovers after {@code position} have restored. Such an id can be of any age. */
    private LongSet collectRestoredIds(StoredMailbox mailbox, long position) {
        LongSet messageIds = new LongOpenHashSet(0);
        HistoryTable history = mailbox.getHistory();
        Consumer<HistoryRecord> visitor = entry -> {
            HistoryRecord cutover = entry.getVerb().hasCutover() ? history.findOutline(entry.getPosition()) : null;
            if (cutover != null) {
                undos.add(cutover.getVerb().getCutover().getUndo());
                history.visitChanges(cutover, change -> {
                    if (change.getKind() == ChangeKind.CHANGE_KIND_RESTORED) {
                        messageIds.add(change.getMessageId());
                    }
                });
            }
        };
        skipIfDamaged(
                "the history of mailbox " + mailbox.getId(),
                () -> history.visitLayoutEntries(position, visitor, _ -> {}));
        return messageIds;
    }

    /** A repeat creates its messages under the first delivery's id, and retains the email. So may a cutover whose record has expired. */
    private static boolean mayBeCreatedAfter(StoredMailbox mailbox, StoredMessage message, long position) {
        return message.id().getPosition() > position
                || (message.arrival().position() > position
                        && (mailbox.getShard().getHorizonPosition() > position
                                || mailbox.getEmails()
                                                .get(message.emailId())
                                                .usage()
                                                .releasePosition()
                                        > position));
    }

    /** No undo can restore these any more, and the filter, the purge or the client may have been wrong. */
    private void writeDiscardedEmails(StoredMailbox mailbox, long position, Path maildir) {
        mailbox.getEmails().visitCreatedAfter(position, (id, email) -> {
            if (email.usage().discarded() || email.usage().messageCount() == 0 || mailbox.head.scriptPosition != 0) {
                skipIfDamaged("email " + id, () -> writeUnfiledEmail(mailbox, id, email.usage(), maildir));
            }
        });
    }

    private void writeUnfiledEmail(StoredMailbox mailbox, EmailId id, StoredEmail.Usage usage, Path maildir) {
        // This replica's outbox is lost with it, so the email goes where an unsent forward or rejection would leave it.
        for (OutboxEntry entry : new OutboxTable(mailbox).listQueuedEntries(id.value())) {
            List<Target> fallback = entry.getFallback().getTargetsList();
            if (entry.hasFallback()
                    ? !fallback.isEmpty()
                    : usage.discarded()
                            && OutgoingActions.replacesCopy(entry.getMail().getAction())) {
                FlagSet flags =
                        fallback.isEmpty() ? Flags.NONE : fallback.getLast().getFlags();
                writeEmail(mailbox, id, 1, flags, maildir, "INBOX");
                return;
            }
        }
        if (usage.discarded() || usage.messageCount() == 0) {
            String suffix = usage.discarded() ? DISCARDED_SUFFIX : REMOVED_SUFFIX;
            writeEmail(mailbox, id, 1, Flags.NONE, maildir.resolveSibling(maildir.getFileName() + suffix), "INBOX");
        }
    }

    private void writeEmail(
            StoredMailbox mailbox, EmailId id, long uid, FlagSet flags, Path maildir, String folderName) {
        StoredEmail email = mailbox.getEmails().get(id);
        try {
            Path directory = maildir.resolve(getDirectoryName(folderName));
            for (Path folder : List.of(maildir, directory)) {
                DurableFiles.createDirectories(folder.resolve("new"));
                DurableFiles.createDirectories(folder.resolve("cur"));
            }
            long freeBytes = Files.getFileStore(directory).getUsableSpace();
            if (freeBytes - email.sizeBytes() < minFreeBytes) {
                throw new IOException("only " + freeBytes + " bytes are free for the mail that is kept in " + root);
            }
            if (Files.notExists(maildir.resolve(KEPT_MARKER_FILE))) {
                Files.createFile(maildir.resolve(KEPT_MARKER_FILE));
                DurableFiles.sync(maildir);
            }
            Path messages = directory.resolve("cur");
            Path temporary = directory.resolve(".unfinished");
            ByteString content = mailbox.getEmails().readWhole(id, Verification.REQUIRED);
            try (OutputStream output = Files.newOutputStream(temporary)) {
                content.writeTo(output);
            }
            Files.setLastModifiedTime(temporary, FileTime.fromMillis(email.internalDateMs()));
            DurableFiles.sync(temporary);
            String emailId = id.formatWithSalt(mailbox.getShard().getEmailIdSalt(id.value()));
            Files.move(
                    temporary,
                    messages.resolve(getFileName(emailId, email, uid, flags)),
                    StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(messages);
            messageCount++;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The folders whose names would need escaping share one directory. */
    private static String getDirectoryName(String folderName) {
        if (folderName.equals("INBOX")) {
            return "";
        }
        return folderName.matches("[A-Za-z0-9 /_-]{1,254}") ? "." + folderName.replace('/', '.') : ".Recovered";
    }

    /** The format of an export, by which an import finds the email in any folder. */
    private static String getFileName(String id, StoredEmail email, long uid, FlagSet flags) {
        return Instant.ofEpochMilli(email.internalDateMs()).getEpochSecond() + "." + id + "U" + uid + ".mailrewind,S="
                + email.sizeBytes() + ":2,"
                + (Flags.hasAny(flags, Flags.DRAFT) ? "D" : "")
                + (Flags.hasAny(flags, Flags.FLAGGED) ? "F" : "")
                + (Flags.hasAny(flags, Flags.ANSWERED) ? "R" : "")
                + (Flags.hasAny(flags, Flags.SEEN) ? "S" : "");
    }

    private static void skipIfDamaged(String description, Runnable writer) {
        try {
            writer.run();
        } catch (StorageException | DamagedContentException e) {
            if (e instanceof StorageException storage && storage.getKind() != StorageException.Kind.CORRUPT) {
                throw e;
            }
            LOG.error("Cannot keep {} of a discarded replica: {}", description, e.getMessage());
        }
    }
}
