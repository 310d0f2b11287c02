package org.mailrewind.systemtests.steps;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.steps.MailboxDriver.Email;
import org.mailrewind.systemtests.steps.MailboxDriver.UndoRequest;

/** The deliveries, purges and undos of one history. After an expiry, undos reach back only to that. */
final class OperatorSteps {
    static final String CANCELLED_CLIENT = "192.0.2.2";

    private record Range(long start, long end) {}

    private final MailboxDriver driver;
    private final List<Range> deliveries = new ArrayList<>();
    private final List<Repair> repairs = new ArrayList<>();
    private final Set<Long> cancelledOperations = new TreeSet<>();
    private long horizonPosition;

    OperatorSteps(MailboxDriver driver) {
        this.driver = driver;
        horizonPosition = driver.createPoint();
    }

    int getUndoCount() {
        return repairs.size();
    }

    long deliverEmail(Email email, List<String> script) {
        long start = driver.createPoint();
        long emailId = driver.deliverEmail(email, parseFilter(script));
        deliveries.add(new Range(start, driver.createPoint()));
        return emailId;
    }

    void purgeFolder(String folder, boolean isToBeCancelled) {
        long operationId = driver.purgeFolder(folder);
        if (isToBeCancelled) {
            cancelledOperations.add(operationId);
        }
    }

    void expireHistory() {
        driver.expireHistory();
        horizonPosition = driver.createPoint();
        deliveries.clear();
        repairs.clear();
        cancelledOperations.clear();
    }

    void runUndo(String command, List<String> arguments) {
        Range range = new Range(horizonPosition, Long.MAX_VALUE);
        if (command.matches("repair-(first|last)") && !deliveries.isEmpty()) {
            range = command.equals("repair-first") ? deliveries.getFirst() : deliveries.getLast();
        }
        boolean cancels = command.endsWith("cancel");
        List<Repair> reverted = command.equals("revert")
                ? repairs.stream()
                        .skip(arguments.isEmpty() ? 0 : Long.parseLong(arguments.getFirst()) - 1)
                        .limit(1)
                        .toList()
                : List.of();
        repairs.add(driver.runUndo(new UndoRequest(
                range.start(),
                range.end(),
                command.startsWith("repair") ? parseFilter(arguments) : null,
                cancels ? Set.copyOf(cancelledOperations) : Set.of(),
                cancels ? Set.of(CANCELLED_CLIENT) : Set.of(),
                reverted)));
    }

    private static Filter parseFilter(List<String> words) {
        List<Filter.Target> targets = new ArrayList<>();
        String requiredFolder = null;
        for (String word : words) {
            List<String> parts = List.of(word.replaceFirst("^[+?]", "").split("(?=\\\\)"));
            if (!word.equals("unique")) {
                targets.add(new Filter.Target(
                        parts.getFirst(), Set.copyOf(parts.subList(1, parts.size())), word.startsWith("+")));
            }
            requiredFolder = word.startsWith("?") ? parts.getFirst() : requiredFolder;
        }
        return new Filter(List.of(new Filter.Branch(targets, requiredFolder, words.contains("unique"))));
    }
}
