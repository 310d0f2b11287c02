package org.mailrewind.shard.machine;

import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.append;
import static org.mailrewind.shard.machine.Requests.copy;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.expunge;
import static org.mailrewind.shard.machine.Requests.fetch;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.Requests.storeFlags;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ClaimRecent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.Folder;

/** Generates writes to the folders INBOX, Junk and Trash. */
final class RandomWrites {
    static final List<String> FOLDERS = List.of("INBOX", "Junk", "Trash");
    private static final List<String> FLAGS = List.of("\\Seen", "\\Deleted", "\\Deleted", "\\Flagged", "$Work");

    private final Random random;
    private int emailCount;

    RandomWrites(Random random) {
        this.random = random;
    }

    /** Returns a write that names up to {@code maxRangeLength} of the UIDs that {@code shard} has. */
    Command.Builder next(TestShard shard, int maxRangeLength) {
        String source = pickFolder();
        Folder folder = shard.getFolder(source);
        List<Long> uids = new ArrayList<>(List.of(1L));
        shard.readMailbox(mailbox ->
                mailbox.getMessages().visit(folder.getId(), 2, Folder.MAX_UID, message -> uids.add(message.uid())));
        long first = uids.get(random.nextInt(uids.size()));
        UidSet range = UidSet.ofRange(first, first + random.nextInt(maxRangeLength));
        Selection.Builder selection = select(folder.getId(), range);
        String flag = FLAGS.get(random.nextInt(FLAGS.size()));
        MailboxRequest.Builder request = switch (random.nextInt(11)) {
            case 0 -> deliver("new" + emailCount++);
            case 1 -> append(pickFolder(), "m" + random.nextInt(50));
            case 2, 3, 4 -> addFlags(selection, flag);
            case 5 -> storeFlags(selection, FlagOperation.FLAG_OPERATION_REPLACE, flag);
            case 6 -> move(selection, pickFolder());
            case 7 -> copy(selection, pickFolder());
            case 8 -> fetch(folder.getId(), range, ShownLevel.SHOWN_LEVEL_METADATA);
            case 9 ->
                Requests.start()
                        .setClaimRecent(ClaimRecent.newBuilder()
                                .setFolderId(folder.getId())
                                .setUidNext((int) first));
            default -> expunge(select(folder.getId(), UidSet.ALL));
        };
        return TestShard.prepare(request, source);
    }

    String pickFolder() {
        return FOLDERS.get(random.nextInt(FOLDERS.size()));
    }
}
