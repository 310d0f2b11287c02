package org.mailrewind.shard.undo.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommandWindowTest {
    private final CommandWindow window = new CommandWindow();

    @Test
    void windowFollowsTheRoundTrip() {
        assertThat(applyCommands(500, false)).isEqualTo(CommandWindow.MAX_COMMAND_COUNT);
        assertThat(applyCommands(1, false)).isEqualTo(CommandWindow.MIN_COMMAND_COUNT);
    }

    @Test
    void slowApplyThreadShrinksTheWindow() {
        applyCommands(500, false);

        assertThat(applyCommands(500, true)).isEqualTo(CommandWindow.MIN_COMMAND_COUNT);
    }

    @Test
    void saturatedLinkReturnsTheWindowToItsMinimum() {
        Deque<Integer> pendingCounts = new ArrayDeque<>();
        List<Integer> countsAfterQueuedCommands = new ArrayList<>();
        for (int count = 0; count < 200; count++) {
            while (pendingCounts.size() < window.getCommandCount()) {
                pendingCounts.add(pendingCounts.size() + 1);
            }
            int pendingCount = pendingCounts.remove();
            window.onCommandApplied(TimeUnit.MILLISECONDS.toNanos(120L * pendingCount), pendingCount, false);
            assertThat(window.getCommandCount()).isLessThanOrEqualTo(3);
            if (pendingCount > CommandWindow.MIN_COMMAND_COUNT) {
                countsAfterQueuedCommands.add(window.getCommandCount());
            }
        }

        assertThat(countsAfterQueuedCommands).isNotEmpty().containsOnly(2);
    }

    private int applyCommands(long roundTripMs, boolean isApplyDelayed) {
        for (int count = 0; count < 4 * CommandWindow.MAX_COMMAND_COUNT; count++) {
            window.onCommandApplied(
                    TimeUnit.MILLISECONDS.toNanos(roundTripMs), window.getCommandCount(), isApplyDelayed);
        }
        return window.getCommandCount();
    }
}
