package org.mailrewind.imap.search;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FindMessages;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.fetch.EmailReader;
import org.mailrewind.imap.session.PageMemory;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.TimeSlice;
import org.mailrewind.imap.session.UidBitmap;
import org.mailrewind.model.proto.ShownLevel;

/**
 * One search of the selected folder. Sets narrow the candidates before anything is read, and metadata keys narrow them
 * before any email is. The shard evaluates system flags. Reading for a search shows nothing to the client, so it logs
 * no verb.
 */
public final class FolderSearch {
    /** A hash table's slots of 16 bytes: four per entry while it doubles. */
    private static final int MEMORY_PER_MODSEQ = 64;

    private final Session session;
    private final SelectedFolder folder;
    private final boolean tracksModseqs;
    private final List<Pass> passes = new ArrayList<>();
    private final Long2LongMap modseqsByUid = new Long2LongOpenHashMap();
    private final UidBitmap unshownUids = new UidBitmap();
    private final FindMessages.Builder flagKeys = FindMessages.newBuilder();
    private final List<SearchKey> metadataKeys = new ArrayList<>();
    private final List<SearchKey> contentKeys = new ArrayList<>();

    /** The UIDs that the search's top-level sets leave. */
    private UidSet searchedUids = UidSet.ALL;

    private UidSet candidates = UidSet.EMPTY;

    private record Pass(FetchMessages request, Predicate<EmailReader> test) {}

    /** Resolves the sets in {@code keys} against the view as the client knew it when it sent them. */
    public FolderSearch(Session session, List<SearchKey> keys, boolean tracksModseqs) {
        this.session = session;
        this.folder = session.getSelectedFolder();
        this.tracksModseqs = tracksModseqs;
        if (keys.stream().anyMatch(SearchKey::usesLastSequenceNumber)) {
            // `*` is the last announced message, so the result must not include a later one.
            searchedUids = UidSet.ALL.between(1, folder.getView().getUidNext() - 1);
        }
        keys.forEach(this::addKey);
        if (!metadataKeys.isEmpty() || (tracksModseqs && contentKeys.isEmpty())) {
            addPass(new SearchKey.And(metadataKeys));
        }
        if (!contentKeys.isEmpty()) {
            addPass(new SearchKey.And(contentKeys));
        }
    }

    private void addKey(SearchKey key) {
        session.getTransport().yieldIfDue();
        switch (key) {
            case SearchKey.And and -> and.operands().forEach(this::addKey);
            case SearchKey.InSet inSet ->
                searchedUids = searchedUids.intersect(folder.getView().resolveForRead(inSet.set(), inSet.byUid()));
            case SearchKey.HasFlag(int flag) -> flagKeys.setRequiredFlags(flagKeys.getRequiredFlags() | flag);
            case SearchKey.Not(SearchKey.HasFlag(int flag)) ->
                flagKeys.setExcludedFlags(flagKeys.getExcludedFlags() | flag);
            default -> (key.getScope() == ContentScope.CONTENT_SCOPE_NONE ? metadataKeys : contentKeys).add(key);
        }
    }

    /** Evaluates the keys. {@link #showMatches} may follow only if {@code showsUids} is true. */
    public void findMatches(boolean showsUids) {
        candidates = searchedUids;
        unshownUids.clear();
        if (passes.isEmpty() || flagKeys.getRequiredFlags() != 0 || flagKeys.getExcludedFlags() != 0) {
            applyFlagKeys(showsUids && passes.isEmpty());
        }
        for (Pass pass : passes) {
            UidSet.Builder matches = new UidSet.Builder();
            folder.fetchPages(pass.request().toBuilder(), candidates, (page, lastPage) -> {
                session.getResources().getPages().holdPage(pass.request(), page, lastPage);
                // The search permits pace a search, and waiting for one must not delay fetches.
                session.getResources().getPages().markResponseConsumed();
                folder.announceNewMessages();
                page.stream()
                        .filter(message -> evaluate(pass, message))
                        .forEach(message -> matches.add(SelectedFolder.getUid(message)));
            });
            candidates = matches.build();
        }
    }

    private void applyFlagKeys(boolean listUnshown) {
        UidSet.Builder matches = new UidSet.Builder();
        folder.findMessages(flagKeys.setListUnshown(listUnshown), candidates, page -> {
            UidSet uids = UidSet.fromProto(page.getUids());
            for (int i = 0; i < uids.getRangeCount(); i++) {
                matches.addRange(uids.getFirst(i), uids.getLast(i));
            }
            unshownUids.addAll(UidSet.fromProto(page.getUnshown()));
        });
        folder.announceNewMessages();
        candidates = folder.getView().intersect(matches.build());
    }

    /** Leaves out a message that has been expunged since it matched, even if the client has not been told. */
    public UidSet getMatches() {
        return folder.removeExpunged(candidates);
    }

    /** Raises the shown level of the matches whose UIDs the response will carry, which {@code selector} picks. */
    public void showMatches(UnaryOperator<UidSet> selector) {
        // A message that is expunged meanwhile can make another one the first or last match.
        for (UidSet uids = findUnshown(selector); !uids.isEmpty(); uids = findUnshown(selector)) {
            folder.fetchPages(FetchMessages.newBuilder().setShow(ShownLevel.SHOWN_LEVEL_METADATA), uids, (_, _) -> {});
            unshownUids.removeAll(uids);
        }
    }

    /** Returns the highest MODSEQ among {@code matches}, or zero if there are none. */
    public long getHighestModseq(UidSet matches) {
        return matches.stream().map(modseqsByUid::get).max().orElse(0);
    }

    private UidSet findUnshown(UnaryOperator<UidSet> selector) {
        return unshownUids.intersect(selector.apply(getMatches()));
    }

    private void addPass(SearchKey key) {
        Set<String> fieldNames = new LinkedHashSet<>();
        if (key.getScope() == ContentScope.CONTENT_SCOPE_HEADER) {
            key.visitFieldNames(fieldNames::add);
        }
        FetchMessages request = FetchMessages.newBuilder()
                .setMaxPageBytes(PageMemory.choosePageBytes())
                .setContent(key.getScope())
                .addAllHeaderFieldNames(fieldNames)
                .build();
        passes.add(new Pass(request, key.bind(folder.getView())));
    }

    /** However many sessions a mailbox has, its searches occupy few threads, and those give way to other commands. */
    private boolean testInTurn(Pass pass, EmailReader email) {
        Semaphore permits = session.getResources().getSearchPermits();
        TimeSlice.excludeWait(() -> permits.acquireUninterruptibly());
        try {
            email.yieldIfDue();
            return pass.test().test(email);
        } finally {
            permits.release();
        }
    }

    private boolean evaluate(Pass pass, MessageInfo fetched) {
        long uid = SelectedFolder.getUid(fetched);
        MessageInfo message = folder.getLatest(fetched);
        try (EmailReader email = new EmailReader(session, message)) {
            if (!folder.isVisible(uid) || !testInTurn(pass, email)) {
                return false;
            }
        }
        if (message.getShown() == ShownLevel.SHOWN_LEVEL_NONE) {
            unshownUids.add(uid);
        }
        if (tracksModseqs) {
            if (!modseqsByUid.containsKey(uid)) {
                session.getResources().holdResults(MEMORY_PER_MODSEQ);
            }
            modseqsByUid.put(uid, message.getModseq());
        }
        return true;
    }
}
