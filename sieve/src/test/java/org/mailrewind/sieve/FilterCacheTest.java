package org.mailrewind.sieve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.sieve.FilterCache.Lease;
import org.mailrewind.sieve.FilterCache.Origin;

final class FilterCacheTest {
    private static final long MEBIBYTE = 1 << 20;

    private final MemoryBudget budget = new MemoryBudget(400 * MEBIBYTE);
    private final FilterCache cache = new FilterCache(budget, 128 * MEBIBYTE);
    private final List<String> compiledKeys = new ArrayList<>();

    @Test
    void idleProgramsAreEvictedLargestFirst() {
        acquireProgram("small", Origin.USER, 1).close();
        for (int index = 0; index < 100; index++) {
            acquireProgram("large" + index, Origin.USER, 1024).close();
        }
        acquireProgram("small", Origin.USER, 1).close();

        assertThat(compiledKeys).containsOnlyOnce("small");
        assertThat(cache.getSizeBytes()).isLessThanOrEqualTo(128 * MEBIBYTE);
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void programsInUseAreChargedUntilTheBudgetRefuses() {
        List<Lease<String>> leases = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            leases.add(acquireProgram("script" + index, Origin.USER, 2048));
        }
        assertThat(budget.getReservedBytes()).isGreaterThanOrEqualTo((6 * 64 - 128) * MEBIBYTE);
        assertThatThrownBy(() -> acquireProgram("further", Origin.USER, 2048)).isInstanceOf(OverloadedException.class);

        leases.forEach(Lease::close);
        assertThat(acquireProgram("further", Origin.USER, 2048).get()).isEqualTo("further");
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void programThatCanNeverFitIsNoPassingShortage() {
        assertThatThrownBy(() -> acquireProgram("huge", Origin.OPERATOR, 20_000))
                .isInstanceOf(MemoryMeter.LimitExceededException.class);
        assertThat(cache.getSizeBytes()).isZero();
    }

    @Test
    void manySiteVersionsTakeAtMostAQuarterOfTheBudgetBeyondTheOneInUse() {
        for (int index = 0; index < 100; index++) {
            acquireProgram("version" + index, Origin.OPERATOR, 1024).close();
        }
        assertThat(budget.getReservedBytes()).isLessThanOrEqualTo((100 + 32 + 2) * MEBIBYTE);
        assertThat(cache.getSizeBytes()).isLessThanOrEqualTo(128 * MEBIBYTE + budget.getReservedBytes());
    }

    @Test
    void handleCompilesAgainOnlyAfterAnEviction() {
        FilterCache.Handle<String> handle = new FilterCache.Handle<>();
        handle.acquireProgram(() -> acquireProgram("first", Origin.USER, 2048)).close();
        try (Lease<String> lease = handle.acquireProgram(() -> acquireProgram("unexpected", Origin.USER, 1))) {
            assertThat(lease.get()).isEqualTo("first");
        }
        acquireProgram("second", Origin.USER, 4000).close();

        assertThat(handle.acquireProgram(() -> acquireProgram("first", Origin.USER, 2048))
                        .get())
                .isEqualTo("first");
        assertThat(compiledKeys).containsExactly("first", "second", "first");
    }

    /** A block has 32 KiB. */
    private Lease<String> acquireProgram(String key, Origin origin, int blockCount) {
        return cache.acquireProgram(key, origin, memory -> {
            memory.accept(blockCount * MEBIBYTE / 32);
            compiledKeys.add(key);
            return key;
        });
    }
}
