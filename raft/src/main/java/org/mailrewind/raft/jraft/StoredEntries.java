package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.wal.DamagedLogException;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.WalEntry;

/** Converts between the library's entries and those of a {@link GroupLog}, and reports damage. */
public final class StoredEntries {
    private static final LogEntryCodecFactory CONTROL_CODEC = LogEntryV2CodecFactory.getInstance();

    private final GroupLog log;
    private final RecoveryAction.Trigger trigger;

    public StoredEntries(GroupLog log, RecoveryAction.Trigger trigger) {
        this.log = log;
        this.trigger = trigger;
    }

    /** Reads a durable entry from the disk, or returns null if the log does not hold {@code index}. */
    @Nullable
    LogEntry read(long index) {
        try {
            WalEntry stored = log.read(index);
            return stored == null ? null : decode(stored);
        } catch (IOException e) {
            reportReadFailure(e);
            // Null would pass for "no such entry", which the library would act on.
            throw new UncheckedIOException(e);
        }
    }

    public void reportReadFailure(IOException failure) {
        trigger.fail(
                failure instanceof DamagedLogException ? RecoveryAction.REPAIR_LOG : RecoveryAction.RESTART, failure);
    }

    /** The entries are durable after the log's next sync. */
    void append(List<LogEntry> entries) throws IOException {
        log.append(entries.stream().map(StoredEntries::encode).toList());
    }

    private static LogEntry decode(WalEntry stored) {
        if (!stored.command()) {
            byte[] encoded = new byte[stored.payload().remaining()];
            stored.payload().duplicate().get(encoded);
            return CONTROL_CODEC.decoder().decode(encoded);
        }
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(stored.index(), stored.term()));
        entry.setData(stored.payload());
        return entry;
    }

    private static WalEntry encode(LogEntry entry) {
        boolean command = entry.getType() == EntryType.ENTRY_TYPE_DATA;
        ByteBuffer payload = command
                ? entry.getData()
                : ByteBuffer.wrap(CONTROL_CODEC.encoder().encode(entry));
        return new WalEntry(entry.getId().getIndex(), entry.getId().getTerm(), command, payload);
    }
}
