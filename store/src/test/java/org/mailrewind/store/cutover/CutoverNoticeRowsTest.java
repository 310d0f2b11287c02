package org.mailrewind.store.cutover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutoverNoticeRowsTest {
    private static final int PAGE_SIZE_BYTES = 700_000_000;

    @Test
    void sizeCountsACommaBetweenTheNonEmptyPagesOfASection() {
        List<IntArrayList> sections = List.of(IntArrayList.of(PAGE_SIZE_BYTES, 0, PAGE_SIZE_BYTES), IntArrayList.of(5));

        assertThat(CutoverNoticeRows.computeJsonSizeBytes(10, sections)).isEqualTo(1_400_000_016);
    }

    @Test
    void noticeThatCannotListEveryRecordIsRefused() {
        List<IntArrayList> sections =
                List.of(IntArrayList.of(PAGE_SIZE_BYTES, PAGE_SIZE_BYTES, PAGE_SIZE_BYTES, PAGE_SIZE_BYTES));

        assertThatIllegalStateException()
                .isThrownBy(() -> CutoverNoticeRows.computeJsonSizeBytes(10, sections))
                .withMessageContaining("--until");
    }
}
