package org.mailrewind.faulttests.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.history.Listing;

class SequenceCacheTest {
    private final SequenceCache cache = new SequenceCache();

    /** The cache has UID 10, an unfetched message and UID 30. */
    @BeforeEach
    void fillCache() {
        applyResponse("* 3 EXISTS");
        applyResponse("* 1 FETCH (UID 10 FLAGS () EMAILID (M1))", "Subject: a");
        applyResponse("* 3 FETCH (UID 30 FLAGS () EMAILID (M3))", "Subject: c");
    }

    @Test
    void expungeRenumbersTheLaterMessages() {
        assertThat(cache.getFirstUnfetchedUid()).isEqualTo(11);
        applyResponse("* 2 EXPUNGE");
        applyResponse("* 2 FETCH (FLAGS (red))");
        assertThat(cache.isComplete()).isTrue();
        assertThat(cache.listFetchedMessages())
                .extracting(Listing.Message::flags)
                .containsExactly(Set.of(), Set.of("red"));
    }

    @Test
    void vanishedRemovesFetchedAndUnfetchedMessages() {
        applyResponse("* VANISHED 10:11");
        assertThat(cache.isComplete()).isTrue();
        assertThat(cache.listFetchedMessages()).extracting(Listing.Message::uid).containsExactly(30L);
    }

    @Test
    void responseThatContradictsEarlierOnesIsAViolation() {
        for (String text : List.of("* 2 EXISTS", "* 4 EXPUNGE", "* 4 FETCH (FLAGS ())", "* VANISHED 31")) {
            assertThatThrownBy(() -> applyResponse(text)).isInstanceOf(ViolationException.class);
        }
        assertThatThrownBy(() -> applyResponse("* 1 FETCH (UID 20 FLAGS () EMAILID (M2))", "Subject: b"))
                .isInstanceOf(ViolationException.class);
    }

    private void applyResponse(String text, String... literals) {
        cache.applyResponse(new ImapResponse(text, List.of(literals)));
    }
}
