package org.mailrewind.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.mailrewind.client.proto.ChangeTotal;
import org.mailrewind.client.proto.MailboxTotal;
import org.mailrewind.client.proto.UnchangedTotal;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.client.proto.VerdictChange;

/** Sums {@link UndoTotals} in bounded memory, however many folder names users have. Not thread-safe. */
public final class UndoTotalsBuilder {
    /** Stands for the folders of the rows beyond {@link #MAX_ROW_COUNT}. */
    public static final String OTHER_FOLDERS = "(other folders)";

    private static final int MAX_ROW_COUNT = 200;
    private static final int MAX_MAILBOX_COUNT = 20;
    private static final Comparator<MailboxTotal> MOST_CHANGED_FIRST =
            Comparator.comparingLong(MailboxTotal::getChanges).reversed().thenComparing(MailboxTotal::getAddress);

    private record ChangeKey(String change, String fromFolder, String toFolder, String reason) {}

    private record VerdictKey(String oldFolder, String newFolder) {}

    private final UndoTotals.Builder sums = UndoTotals.newBuilder();
    private final Map<ChangeKey, ChangeTotal.Builder> changes = new HashMap<>();
    private final Map<VerdictKey, VerdictChange.Builder> verdicts = new HashMap<>();
    private final Map<String, Map<VerdictKey, VerdictChange.Builder>> unchangedByReason = new TreeMap<>();
    private final List<MailboxTotal> mostChanged = new ArrayList<>();
    private final Set<String> matchedClients = new TreeSet<>();

    /** Returns {@code totals} with no more rows than a sum can have. */
    public static UndoTotals limitRows(UndoTotals totals) {
        int rowCount =
                totals.getChangeTotalsCount() + totals.getVerdictChangesCount() + totals.getUnchangedTotalsCount();
        return rowCount <= MAX_ROW_COUNT
                ? totals
                : new UndoTotalsBuilder().add(totals).build();
    }

    public UndoTotalsBuilder add(UndoTotals totals) {
        sums.setVerbsReplayed(sums.getVerbsReplayed() + totals.getVerbsReplayed())
                .setMailboxesChanged(sums.getMailboxesChanged() + totals.getMailboxesChanged())
                .setChanges(sums.getChanges() + totals.getChanges())
                .setCompensations(sums.getCompensations() + totals.getCompensations())
                .setFolderChanges(sums.getFolderChanges() + totals.getFolderChanges())
                .setScriptChanges(sums.getScriptChanges() + totals.getScriptChanges())
                .setLateForwards(sums.getLateForwards() + totals.getLateForwards())
                .setWithdrawnMail(sums.getWithdrawnMail() + totals.getWithdrawnMail())
                .setAlreadySentMail(sums.getAlreadySentMail() + totals.getAlreadySentMail());
        totals.getChangeTotalsList().forEach(this::addChangeTotal);
        totals.getVerdictChangesList().forEach(this::addVerdictChange);
        totals.getUnchangedTotalsList()
                .forEach(row -> addVerdictRow(
                        unchangedByReason.computeIfAbsent(row.getReason(), _ -> new LinkedHashMap<>()),
                        row.getVerdicts()));
        totals.getMostChangedList().forEach(this::addMailboxTotal);
        matchedClients.addAll(totals.getMatchedClientsList());
        return this;
    }

    private void addMailboxTotal(MailboxTotal total) {
        int index = mostChanged.size();
        while (index > 0 && MOST_CHANGED_FIRST.compare(total, mostChanged.get(index - 1)) < 0) {
            index--;
        }
        mostChanged.add(index, total);
        if (mostChanged.size() > MAX_MAILBOX_COUNT) {
            mostChanged.removeLast();
        }
    }

    /** Adds one row, without changing the overall counts. */
    public void addChangeTotal(ChangeTotal row) {
        ChangeKey key = new ChangeKey(row.getChange(), row.getFromFolder(), row.getToFolder(), row.getReason());
        if (changes.size() >= MAX_ROW_COUNT && !changes.containsKey(key)) {
            key = new ChangeKey(key.change(), generalize(key.fromFolder()), generalize(key.toFolder()), key.reason());
        }
        ChangeTotal.Builder sum = changes.computeIfAbsent(
                key,
                newKey -> ChangeTotal.newBuilder()
                        .setChange(newKey.change())
                        .setFromFolder(newKey.fromFolder())
                        .setToFolder(newKey.toFolder())
                        .setReason(newKey.reason()));
        sum.setCount(sum.getCount() + row.getCount()).setCompensations(sum.getCompensations() + row.getCompensations());
    }

    public void addVerdictChange(VerdictChange row) {
        addVerdictRow(verdicts, row);
    }

    private static void addVerdictRow(Map<VerdictKey, VerdictChange.Builder> verdicts, VerdictChange row) {
        VerdictKey key = new VerdictKey(row.getOldFolder(), row.getNewFolder());
        if (verdicts.size() >= MAX_ROW_COUNT && !verdicts.containsKey(key)) {
            key = new VerdictKey(generalize(key.oldFolder()), generalize(key.newFolder()));
        }
        VerdictChange.Builder sum = verdicts.computeIfAbsent(
                key,
                newKey -> VerdictChange.newBuilder()
                        .setOldFolder(newKey.oldFolder())
                        .setNewFolder(newKey.newFolder()));
        sum.setCount(sum.getCount() + row.getCount())
                .setPartlyChangedCount(sum.getPartlyChangedCount() + row.getPartlyChangedCount());
    }

    /** Returns the sums, with the largest rows first. */
    public UndoTotals build() {
        return sums.clone()
                .addAllChangeTotals(changes.values().stream()
                        .map(ChangeTotal.Builder::build)
                        .sorted(Comparator.comparingLong(ChangeTotal::getCount).reversed())
                        .toList())
                .addAllVerdictChanges(verdicts.values().stream()
                        .map(VerdictChange.Builder::build)
                        .sorted(Comparator.comparingLong(VerdictChange::getCount)
                                .reversed())
                        .toList())
                .addAllUnchangedTotals(unchangedByReason.entrySet().stream()
                        .flatMap(entry -> entry.getValue().values().stream()
                                .map(row -> UnchangedTotal.newBuilder()
                                        .setReason(entry.getKey())
                                        .setVerdicts(row)
                                        .build()))
                        .sorted(Comparator.comparingLong(
                                row -> -row.getVerdicts().getCount()))
                        .toList())
                .addAllMostChanged(mostChanged)
                .addAllMatchedClients(matchedClients)
                .build();
    }

    private static String generalize(String folder) {
        return folder.isEmpty() ? folder : OTHER_FOLDERS;
    }
}
