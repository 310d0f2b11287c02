package org.mailrewind.shard.undo.rescan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.machine.RepeatHeaders;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.ScannerFields;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.ShardView;

/** Runs every site filter that may decide an email, because only the replay knows which one does. Thread-safe. */
final class CandidateFilters {
    /** Bounds the memory for the sources of recorded versions. */
    private static final int MAX_VERSION_COUNT = 8;

    /** Every script that can drop or forward an email matches, because a command's name has no escapes. */
    private static final Predicate<String> MAY_DISCARD =
            Pattern.compile("discard|reject|redirect", Pattern.CASE_INSENSITIVE).asPredicate();

    private record Filter(String source, FilterCache.Handle<SieveScript> handle, boolean mayDiscard) {
        Filter(String source) {
            this(source, new FilterCache.Handle<>(), MAY_DISCARD.test(source));
        }

        FilterCache.Lease<SieveScript> acquireScript() {
            return handle.acquireProgram(() -> FilterEvaluator.acquireScript(source));
        }
    }

    private final List<Filter> repairFilters;
    private final boolean mayUserFilterDiscard;
    private final Cache<Long, Filter> filtersByVersion = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_VERSION_COUNT)
            .build();
    private final Map<MailboxId, Boolean> mayDiscardByMailbox = new ConcurrentHashMap<>();

    CandidateFilters(ShardView view, ResolvedRepair openRepair) {
        List<ResolvedRepair> repairs = Stream.concat(UndoRows.listCommitted(view).stream(), Stream.of(openRepair))
                .toList();
        mayUserFilterDiscard = repairs.stream()
                .anyMatch(resolved -> MAY_DISCARD.test(resolved.getRepair().getUserFilterSource()));
        repairFilters = repairs.stream()
                .filter(resolved -> resolved.getRepair().hasFilterSource())
                .map(resolved -> resolved.getRepair().getFilterSource())
                .distinct()
                .map(Filter::new)
                .toList();
    }

    /** A filter that reads the mailbox, and a user's script, count as discarding if they have such a command. */
    boolean mayDiscard(ShardView view, PendingEmail email, ScanAnswer answer) {
        for (PendingEmail.Member member : email.members()) {
            if (mayUserFilterDiscard || hasDiscardingScript(view, member)) {
                return true;
            }
            for (Filter filter : listFilters(view, member)) {
                if (filter.mayDiscard()
                        && (readsMailbox(filter)
                                || runFilter(view, filter, member, answer).getTargetsCount() == 0)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean readsMailbox(Filter filter) {
        try (FilterCache.Lease<SieveScript> script = filter.acquireScript()) {
            return script.get().readsMailbox();
        }
    }

    private boolean hasDiscardingScript(ShardView view, PendingEmail.Member member) {
        return mayDiscardByMailbox.computeIfAbsent(member.mailboxId(), _ -> {
            ScriptTable scripts = new ScriptTable(member.getMailbox(view));
            return scripts.getCurrentPosition() != 0 && scripts.hasMatchingSource(MAY_DISCARD);
        });
    }

    boolean haveSameVerdicts(ShardView view, PendingEmail.Member member, ScanAnswer first, ScanAnswer second) {
        return listFilters(view, member).stream()
                .allMatch(filter ->
                        runFilter(view, filter, member, first).equals(runFilter(view, filter, member, second)));
    }

    private List<Filter> listFilters(ShardView view, PendingEmail.Member member) {
        List<Filter> filters = new ArrayList<>(repairFilters);
        filters.add(filtersByVersion.get(
                member.deliver().getFilterVersion(), version -> new Filter(view.getFilterSource(version))));
        return filters;
    }

    private static Verdict runFilter(ShardView view, Filter filter, PendingEmail.Member member, ScanAnswer answer) {
        ByteBuffer header = ByteBuffer.wrap(member.getMailbox(view).getEmails().readHeader(member.emailId()));
        try (FilterCache.Lease<SieveScript> script = filter.acquireScript()) {
            return FilterEvaluator.evaluateEdited(
                    script.get(),
                    member.deliver().getEnvelope(),
                    member.deliver().getSizeBytes(),
                    member.deliver().hasRepeatHeader() ? RepeatHeaders.decodeHeader(member.deliver(), header) : header,
                    fields -> ByteBuffer.wrap(ScannerFields.replace(ScannerFields.copyBytes(fields), answer)),
                    () -> member.readContent(view).asReadOnlyByteBuffer(),
                    _ -> true,
                    DuplicateTracker.EMPTY,
                    Verdict::getDefaultInstance);
        }
    }
}
