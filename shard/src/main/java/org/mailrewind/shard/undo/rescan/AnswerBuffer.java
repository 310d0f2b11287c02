package org.mailrewind.shard.undo.rescan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.shard.proto.RescanCommand;
import org.mailrewind.shard.proto.ScannedBatch;
import org.mailrewind.shard.proto.ScannedEmail;

/** Collects a rescan's answers into log commands. Thread-safe. */
final class AnswerBuffer {
    /** With {@link #MAX_COMMAND_BYTES}, this keeps the time to apply a command small. */
    static final int MAX_DELIVERY_COUNT = 500;

    private static final int MAX_COMMAND_BYTES = 112 * 1024;
    private static final Duration MAX_DELAY = Duration.ofSeconds(1);

    private final boolean hasLevel4;
    private final List<RescanCommand> commands = new ArrayList<>();
    private final ScannedBatch.Builder batch = ScannedBatch.newBuilder();
    private int sizeBytes;
    private int deliveryCount;
    private long startNanos;

    AnswerBuffer(boolean hasLevel4) {
        this.hasLevel4 = hasLevel4;
    }

    synchronized void addAnswer(ScannedEmail scanned) {
        List<Long> emailIds = scanned.getEmailIdsList();
        for (int start = 0; start < emailIds.size(); start += MAX_DELIVERY_COUNT) {
            ScannedEmail.Builder part = ScannedEmail.newBuilder()
                    .setAnswer(scanned.getAnswer())
                    .addAllEmailIds(emailIds.subList(start, Math.min(emailIds.size(), start + MAX_DELIVERY_COUNT)));
            if (hasLevel4) {
                addToBatch(part.build());
            } else if (scanned.getAnswer().getExclusionReason().isEmpty()) {
                // Release 0.3.0 knows no batches, and would apply an exclusion as an answer without fields.
                part.getAnswerBuilder().clearIsShareable();
                commands.add(RescanCommand.newBuilder().setScanned(part).build());
            }
        }
    }

    /** Removes and returns the commands that are full or old enough, or all with {@code isFlush}. */
    synchronized List<RescanCommand> takeCommands(boolean isFlush) {
        if (deliveryCount > 0 && (isFlush || System.nanoTime() - startNanos > MAX_DELAY.toNanos())) {
            finishBatch();
        }
        List<RescanCommand> taken = List.copyOf(commands);
        commands.clear();
        return taken;
    }

    private void addToBatch(ScannedEmail part) {
        startNanos = deliveryCount == 0 ? System.nanoTime() : startNanos;
        batch.addEmails(part);
        sizeBytes += part.getSerializedSize();
        deliveryCount += part.getEmailIdsCount();
        if (sizeBytes >= MAX_COMMAND_BYTES || deliveryCount >= MAX_DELIVERY_COUNT) {
            finishBatch();
        }
    }

    private void finishBatch() {
        commands.add(RescanCommand.newBuilder().setBatch(batch).build());
        batch.clear();
        sizeBytes = 0;
        deliveryCount = 0;
    }
}
