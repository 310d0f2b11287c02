package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.mailrewind.store.kv.Family.META;

import org.mailrewind.model.WordingLayers;
import org.mailrewind.model.proto.DomainWording;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.notice.NoticeRenderer;

/**
 * The wording that each undo's commit began with. The rows are never changed or deleted, because the undo's notices
 * are rendered from them for as long as users keep those.
 */
final class NoticeWordingTable {
    private NoticeWordingTable() {}

    static void put(WriteBuffer rows, long undo, NoticeSettings settings) {
        if (rows.get(META, getKey(undo, "")) != null) {
            return;
        }
        rows.put(
                META,
                getKey(undo, ""),
                settings.toBuilder()
                        .clearDomains()
                        .setHasDomainRows(settings.getDomainsCount() > 0)
                        .build()
                        .toByteArray());
        for (DomainWording domain : settings.getDomainsList()) {
            for (String spelling : domain.getSpellingsList()) {
                rows.put(META, getKey(undo, spelling), domain.getWording().toByteArray());
            }
        }
    }

    /** Returns the undo's settings without their domains, or the default instance if it has none. */
    static NoticeSettings readSettings(Rows rows, long undo) {
        byte[] row = rows.get(META, getKey(undo, ""));
        return row == null
                ? NoticeSettings.getDefaultInstance()
                : new Decoder(row).readMessage(NoticeSettings.parser());
    }

    /** @param settings the result of {@link #readSettings} for the undo of {@code root} */
    static NoticeRenderer createRenderer(Rows rows, NoticeRoot root, NoticeSettings settings) {
        return NoticeRenderer.of(root, readWording(rows, root.getUndo(), root.getRecipient(), settings));
    }

    private static NoticeWording readWording(Rows rows, long undo, String recipient, NoticeSettings settings) {
        byte[] domainRow = settings.getHasDomainRows()
                ? rows.get(META, getKey(undo, recipient.substring(recipient.indexOf('@') + 1)))
                : null;
        return WordingLayers.resolve(
                settings,
                domainRow == null
                        ? NoticeWording.getDefaultInstance()
                        : new Decoder(domainRow).readMessage(NoticeWording.parser()));
    }

    private static byte[] getKey(long undo, String domain) {
        return Keys.start(Keys.NOTICE_WORDING)
                .putOrdered(undo)
                .putRaw(domain.getBytes(UTF_8))
                .build();
    }
}
