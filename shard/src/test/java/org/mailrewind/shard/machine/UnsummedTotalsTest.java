package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.MailboxTotal;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.undo.state.UndoRows;

class UnsummedTotalsTest {
    private static final long SLOT = 1;

    @Test
    void resultsIncludeEveryAppendedTotalAndStaySmall(@TempDir Path directory) throws IOException {
        try (TestShard shard = new TestShard(directory, 32 << 20)) {
            UndoTotalsBuilder expected = new UndoTotalsBuilder();
            List<Integer> rowSizes = new ArrayList<>();
            for (int count = 1; count <= 300; count++) {
                UndoTotals totals = UndoTotals.newBuilder()
                        .setChanges(count)
                        .addMostChanged(MailboxTotal.newBuilder()
                                .setAddress("a".repeat(200) + count)
                                .setChanges(count))
                        .build();
                expected.add(totals);

                StepResults results = shard.transact(transaction -> {
                    UndoRows.appendResults(transaction, SLOT, 2, List.of(totals.toByteString()));
                    transaction
                            .getReader()
                            .visitExtensionRows(ByteString.copyFromUtf8("R"), (_, row) -> rowSizes.add(row.size()));
                    return UndoRows.readResults(transaction.getReader(), SLOT);
                });

                assertThat(results)
                        .isEqualTo(StepResults.newBuilder()
                                .setMailboxCount(2L * count)
                                .setTotals(expected.build())
                                .build());
            }
            assertThat(rowSizes).hasSize(300).allMatch(sizeBytes -> sizeBytes < 24 << 10);
        }
    }
}
