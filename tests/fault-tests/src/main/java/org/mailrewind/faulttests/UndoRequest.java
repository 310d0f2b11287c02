package org.mailrewind.faulttests;

import java.util.Map;
import org.mailrewind.faulttests.history.Repair;

/**
 * The bodies of one undo's requests to the admin API.
 *
 * @param replacedRepair the repair that a revised undo replays first
 * @param expectedRepair what the checkers expect of {@code rewind} and {@code repair}
 */
record UndoRequest(
        int generation,
        Map<String, ?> rewind,
        Map<String, ?> repair,
        Map<String, ?> replacedRepair,
        Repair expectedRepair) {}
