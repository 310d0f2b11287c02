package org.mailrewind.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.mailrewind.model.Flags;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.store.Folder;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes messages of a replica that is out of service durably, as one Maildir per mailbox. It skips damaged rows. */
final class MaildirDump {
    private static final Logger LOG = LoggerFactory.getLogger(MaildirDump.class);
    private static final int ACCOUNT_PAGE_SIZE = 1024;
    private static final int MAX_FILE_NAME_LENGTH = 255;

    private final Path root;
    private final long minFreeBytes;
    private long messageCount;

    MaildirDump(Path root, long minFreeBytes) {
        this.root = root;
        this.minFreeBytes = minFreeBytes;
    }

    /** Writes the messages that verbs after {@code position} have created, and returns their number. */
    long writeEmailsAfter(ShardReader shard, long position) throws IOException {
        try {
            skipIfDamaged("the remaining mailboxes", () -> {
                for (List<StoredAccount> page = shard.listAccounts(null, ACCOUNT_PAGE_SIZE);
                        !page.isEmpty();
                        page = shard.listAccounts(page.getLast().id(), ACCOUNT_PAGE_SIZE)) {
                    page.forEach(
                            account -> skipIfDamaged(account.address(), () -> writeMailbox(shard, account, position)));
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return messageCount;
    }

    private void writeMailbox(ShardReader shard, StoredAccount account, long position) {
        StoredMailbox mailbox = shard.findMailbox(account.id());
        if (mailbox == null || mailbox.isDeleted() || mailbox.getVersion() <= position) {
            return;
        }
        String name = URLEncoder.encode(account.address(), UTF_8).replace("%40", "@");
        Path maildir = root.resolve(
                name.length() <= MAX_FILE_NAME_LENGTH ? name : account.id().toString());
        for (Folder folder : mailbox.getFolders().listAll()) {
            mailbox.getMessages().visit(folder.getId(), 1, Folder.MAX_UID, message -> {
                if (message.id().getPosition() > position) {
                    skipIfDamaged(
                            "email " + message.emailId() + " of " + account.address(),
                            () -> writeMessage(mailbox, message, maildir, folder.getName()));
                }
                return true;
            });
        }
    }

    private void writeMessage(StoredMailbox mailbox, StoredMessage message, Path maildir, String folderName) {
        try {
            Path directory = maildir.resolve(getDirectoryName(folderName));
            for (Path folder : List.of(maildir, directory)) {
                DurableFiles.createDirectories(folder.resolve("new"));
                DurableFiles.createDirectories(folder.resolve("cur"));
            }
            long freeBytes = Files.getFileStore(directory).getUsableSpace();
            if (freeBytes - message.sizeBytes() < minFreeBytes) {
                throw new IOException("only " + freeBytes + " bytes are free for the mail that is kept in " + root);
            }
            Path messages = directory.resolve("cur");
            Path temporary = directory.resolve(".unfinished");
            ByteString content = mailbox.getEmails().readWhole(message.emailId());
            try (OutputStream output = Files.newOutputStream(temporary)) {
                content.writeTo(output);
            }
            Files.setLastModifiedTime(temporary, FileTime.fromMillis(message.internalDateMs()));
            DurableFiles.sync(temporary);
            Files.move(temporary, messages.resolve(getFileName(message)), StandardCopyOption.ATOMIC_MOVE);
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

    private static String getFileName(StoredMessage message) {
        return TimeUnit.MILLISECONDS.toSeconds(Math.max(0, message.internalDateMs())) + "." + message.id() + ":2,"
                + (Flags.hasAny(message.flags(), Flags.FLAGGED) ? "F" : "")
                + (Flags.hasAny(message.flags(), Flags.SEEN) ? "S" : "");
    }

    private static void skipIfDamaged(String description, Runnable writer) {
        try {
            writer.run();
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.CORRUPT) {
                throw e;
            }
            LOG.error("Cannot keep {} of a discarded replica: {}", description, e.getMessage());
        }
    }
}
