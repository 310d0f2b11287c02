package org.mailrewind.shard.recovery;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.store.Folder;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/**
 * Writes what a {@link MaildirDump} cannot hold, as tab-separated lines: the accounts, and the folders, flags and scripts of the
 * mailboxes that have changed after {@code position}. It skips damaged rows.
 */
record ChangeDump(ShardReader shard, long position, Writer output) {
    /** Writes nothing if no verb or account change follows {@code position}. An account records no time of change, so all are included. */
    static void writeChangesAfter(ShardReader shard, long position, Path file) throws IOException {
        if (shard.countVerbsAfter(position) == 0 && !shard.hasAccountChangeAfter(position)) {
            return;
        }
        DurableFiles.createDirectories(file.resolveSibling(""));
        try (Writer output = Files.newBufferedWriter(file)) {
            MaildirDump.visitAccounts(shard, new ChangeDump(shard, position, output)::writeAccount);
        }
        DurableFiles.sync(file);
        DurableFiles.sync(file.resolveSibling(""));
    }

    private void writeAccount(StoredAccount account) {
        String address = account.address();
        StoredMailbox mailbox = shard.findMailbox(account.id());
        if (account.isAlias()) {
            writeLine(address, "alias", account.aliasOf());
        } else if (mailbox != null) {
            writeLine(address, "account", account.passwordHash(), mailbox.getQuotaBytes());
            if (mailbox.getVersion() > position) {
                writeMailbox(address, mailbox);
            }
        }
    }

    private void writeMailbox(String address, StoredMailbox mailbox) {
        mailbox.getFolders().listSubscriptions().forEach(name -> writeLine(address, "subscription", name));
        ScriptTable scripts = new ScriptTable(mailbox);
        if (scripts.getCurrentPosition() > position) {
            ScriptSet set = scripts.readCurrentSet();
            set.getScriptsList()
                    .forEach(script -> writeLine(
                            address,
                            script.getName().equals(set.getActiveName()) ? "active-script" : "script",
                            script.getName(),
                            scripts.readSource(script.getVersion())));
        }
        LongSet changedIds = collectChangedIds(mailbox);
        for (Folder folder : mailbox.getFolders().listAll()) {
            writeLine(address, "folder", folder.getName());
            mailbox.getMessages().visit(folder.getId(), 1, Folder.MAX_UID, message -> {
                if (changedIds.contains(message.id().value())) {
                    writeLine(
                            address,
                            "message",
                            folder.getName(),
                            message.emailId()
                                    .formatWithSalt(shard.getEmailIdSalt(
                                            message.emailId().value())),
                            String.join(" ", Flags.toNames(message.flags())));
                }
                return true;
            });
        }
    }

    private LongSet collectChangedIds(StoredMailbox mailbox) {
        LongSet messageIds = new LongOpenHashSet(0);
        try (HistoryCursor outlines = mailbox.getHistory().openOutlines(position)) {
            outlines.forEachRemaining(outline -> mailbox.getHistory()
                    .visitSlices(
                            outline,
                            (HistoryRecord slice) -> slice.getImagesList().stream()
                                    .filter(images -> !images.getUnchanged())
                                    .forEach(images -> messageIds.add(images.getMessageId()))));
        }
        return messageIds;
    }

    private void writeLine(Object... fields) {
        try {
            output.write(Stream.of(fields)
                    .map(field -> field.toString()
                            .replace("\\", "\\\\")
                            .replace("\t", "\\t")
                            .replace("\r", "\\r")
                            .replace("\n", "\\n"))
                    .collect(Collectors.joining("\t", "", "\n")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
