package org.mailrewind.imap.command;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.imap.fetch.Attribute;
import org.mailrewind.imap.fetch.EmailReader;
import org.mailrewind.imap.fetch.FetchItem;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.PageMemory;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.StructureCache;
import org.mailrewind.imap.session.UidBitmap;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.ShownLevel;

/** FETCH and UID FETCH. The shard logs what a page shows before it returns the page. */
final class FetchCommand implements Command {
    /** An email whose structure is not cached takes a request of its own, which costs about as much as this many in a page. */
    private static final int MESSAGES_PER_CACHE_MISS = 32;

    private final MessageSet messages;
    private final Set<FetchItem> items = new LinkedHashSet<>();
    private OptionalLong changedSince = OptionalLong.empty();
    private boolean vanished;
    private ContentScope scope = ContentScope.CONTENT_SCOPE_NONE;
    /** The messages that were sent and await \Seen. */
    private final UidBitmap uidsToMarkSeen = new UidBitmap();

    /** Whether the pages omit the whole emails that some items ask for, because their structures are cached. */
    private boolean usesCachedStructures;

    private boolean firstPage = true;
    private long sentBodyCount;

    /** Ends the command once the intact messages have been sent. */
    private @Nullable RefusedException damageRefusal;

    private FetchCommand(MessageSet messages) {
        this.messages = messages;
    }

    static FetchCommand parse(CommandReader reader, boolean byUid) {
        FetchCommand command = new FetchCommand(MessageSet.parse(reader, byUid));
        reader.expect(' ');
        if (byUid) {
            command.items.add(Attribute.UID);
        }
        command.items.addAll(FetchItem.parseAll(reader));
        if (reader.accept(' ') && reader.peek() == '(') {
            reader.readEach(() -> command.parseModifier(reader));
        }
        if (command.vanished && (!byUid || command.changedSince.isEmpty())) {
            throw ImapException.bad("VANISHED needs UID FETCH and CHANGEDSINCE");
        }
        return command;
    }

    @Override
    public boolean allowsExpunges() {
        return messages.byUid();
    }

    @Override
    public String execute(Session session) {
        if (vanished && !session.isEnabled(Extension.QRESYNC)) {
            throw ImapException.bad("Send ENABLE QRESYNC first");
        }
        SelectedFolder folder = session.getSelectedFolder();
        UidSet uids = messages.resolveForRead(session);
        if (changedSince.isPresent() || items.contains(Attribute.MODSEQ)) {
            session.enable(Extension.CONDSTORE);
            items.add(Attribute.MODSEQ);
        }
        if (session.isEnabled(Extension.QRESYNC)) {
            // The client tracks messages by UID alone, as VANISHED has no sequence numbers.
            items.add(Attribute.UID);
        }
        UidSet spannedUids = messages.byUid()
                ? uids.union(messages.set().resolve(UidSet.MAX_UID))
                : folder.getView().findRevealedUids(messages.set());
        if (items.contains(Attribute.UID)) {
            folder.markListed(spannedUids);
        }
        if (vanished) {
            folder.reportVanishedSince(changedSince.orElseThrow(), spannedUids);
        }
        usesCachedStructures = items.stream().anyMatch(FetchCommand::needsWholeEmail)
                && hasCachedStructures(session, folder.getView().intersect(uids));
        scope = computeScope();
        FetchMessages.Builder request = FetchMessages.newBuilder()
                .setShow(showsBody() ? ShownLevel.SHOWN_LEVEL_BODY : ShownLevel.SHOWN_LEVEL_METADATA)
                .setContent(scope)
                .setMaxPageBytes(PageMemory.choosePageBytes())
                .addAllHeaderFieldNames(listFieldNames())
                .setChangedSince(changedSince.orElse(0));
        folder.fetchPages(request, uids, (page, lastPage) -> {
            session.getResources().getPages().holdPage(request, page, lastPage);
            sendPage(session, page, lastPage);
        });
        if (items.contains(Attribute.UID)) {
            // The pages have also shown which of the UIDs that were assigned since the last command exist.
            folder.markListed(spannedUids);
        }
        markSeen(session, uidsToMarkSeen.toUidSet());
        if (damageRefusal != null) {
            throw damageRefusal;
        }
        return messages.describeCompletion(session, uids);
    }

    private static boolean needsWholeEmail(FetchItem item) {
        return item.getScope() == ContentScope.CONTENT_SCOPE_WHOLE;
    }

    /** Returns whether nearly all of {@code uids} can be answered without their whole emails. */
    private boolean hasCachedStructures(Session session, UidSet uids) {
        List<FetchItem> parsingItems =
                items.stream().filter(FetchCommand::needsWholeEmail).toList();
        // A small email arrives with its page, so that \Seen can be stored before its response.
        boolean requiresLayout = items.stream().anyMatch(FetchItem::setsSeen);
        StructureCache cache = session.getServices().structureCache();
        long maxMissCount = uids.size() / MESSAGES_PER_CACHE_MISS;
        long missCount = 0;
        for (var iterator = uids.stream().iterator(); iterator.hasNext() && missCount <= maxMissCount; ) {
            StructureCache.Entry entry = cache.peekEntry(session.createStructureKey(iterator.nextLong()));
            boolean isServed = entry != null && (!requiresLayout || entry.layout() != null);
            for (FetchItem item : parsingItems) {
                isServed = isServed && entry != null && item.isServedBy(entry, session);
            }
            missCount += isServed ? 0 : 1;
            session.getTransport().yieldIfDue();
        }
        return !uids.isEmpty() && missCount <= maxMissCount;
    }

    /** Returns the items whose content the pages hold. */
    private List<FetchItem> listPagedItems() {
        return items.stream()
                .filter(item -> !usesCachedStructures || !needsWholeEmail(item))
                .toList();
    }

    private ContentScope computeScope() {
        return listPagedItems().stream()
                .map(FetchItem::getScope)
                .max(Comparator.naturalOrder())
                .orElse(ContentScope.CONTENT_SCOPE_NONE);
    }

    private boolean showsBody() {
        return items.stream().anyMatch(FetchItem::showsBody);
    }

    /** Returns the header fields that suffice for all items, or none if an item needs more. */
    private Set<String> listFieldNames() {
        Set<String> names = new LinkedHashSet<>();
        for (FetchItem item : listPagedItems()) {
            List<String> itemNames = item.listFieldNames();
            if (itemNames == null) {
                return Set.of();
            }
            names.addAll(itemNames);
        }
        return names;
    }

    /**
     * A fetch of one page stores \Seen first, so that its responses carry the flag, provided that nothing can keep it
     * from sending them afterwards. A longer one stores it at the end: a write per page could name a single message,
     * which the undo rules take for a user opening it.
     */
    private void sendPage(Session session, List<MessageInfo> page, boolean lastPage) {
        SelectedFolder folder = session.getSelectedFolder();
        boolean showsBody = showsBody();
        boolean setsSeen = !folder.isReadOnly() && items.stream().anyMatch(FetchItem::setsSeen);
        boolean seenStored = setsSeen
                && firstPage
                && lastPage
                && !usesCachedStructures
                && items.stream().noneMatch(FetchItem::decodes)
                && page.stream().allMatch(this::hasRequiredContent)
                && !PageMemory.isScarce();
        firstPage = false;
        if (messages.byUid()) {
            folder.announceNewMessages();
        }
        Predicate<MessageInfo> isVisible = message -> folder.isVisible(SelectedFolder.getUid(message));
        // A new message takes `*` from the former last one, which `N:*` then no longer includes.
        UidSet currentUids = messages.byUid() && !messages.set().starBounds().isEmpty()
                ? folder.getView().resolveForRead(messages.set(), true)
                : UidSet.ALL;
        List<MessageInfo> results = page.stream()
                .filter(isVisible.and(message -> currentUids.contains(SelectedFolder.getUid(message))))
                .collect(Collectors.toCollection(ArrayList::new));
        if (seenStored) {
            markSeen(
                    session,
                    UidSet.of(results.stream().mapToLong(SelectedFolder::getUid).toArray()));
            // A message that has left the folder since the read may have got \Seen, so it is still sent. It goes first,
            // because the others may now carry the flags of the timeline after a cutover.
            results.sort(Comparator.comparing(isVisible::test));
        }
        for (MessageInfo message : results) {
            long uid = SelectedFolder.getUid(message);
            if (!trySendMessage(session, message, seenStored)) {
                continue;
            }
            if (showsBody) {
                folder.recordBodyFetch(uid, sentBodyCount++ == 0);
            }
            if (setsSeen && !seenStored) {
                uidsToMarkSeen.add(uid);
            }
        }
    }

    /** Whether the items of {@code message} can be written without a further read from the shard. */
    private boolean hasRequiredContent(MessageInfo message) {
        return message.hasHeaderFields() || message.getContent().size() >= getRequiredBytes(message);
    }

    private int getRequiredBytes(MessageInfo message) {
        return switch (scope) {
            case CONTENT_SCOPE_WHOLE -> message.getSizeBytes();
            case CONTENT_SCOPE_HEADER -> message.getHeaderSizeBytes();
            case CONTENT_SCOPE_NONE, UNRECOGNIZED -> 0;
        };
    }

    /** A page has no content for an email in which the shard found damage. Reading it again before its response starts keeps the connection open. */
    private boolean tryPrepareItems(EmailReader email) {
        MessageInfo message = email.getMessage();
        try {
            if (message.getContent().isEmpty() && !hasRequiredContent(message)) {
                email.loadPrefix(getRequiredBytes(message));
            }
            items.forEach(item -> item.prepare(email));
            return true;
        } catch (RefusedException e) {
            if (e.getCode() != FailureCode.FAILURE_CODE_DAMAGED_EMAIL) {
                throw e;
            }
            damageRefusal = e;
            return false;
        }
    }

    /** Returns false, having written nothing, if the email is damaged. */
    private boolean trySendMessage(Session session, MessageInfo fetched, boolean seenStored) {
        SelectedFolder folder = session.getSelectedFolder();
        MessageInfo message = folder.getLatest(fetched);
        boolean reportsChange = (seenStored || items.contains(Attribute.FLAGS)) && folder.hasPendingFlags(message);
        Set<FetchItem> responseItems = reportsChange ? addFlagItems(session) : items;
        try (EmailReader email = new EmailReader(session, fetched)) {
            if (!tryPrepareItems(email)) {
                return false;
            }
            if (responseItems.contains(Attribute.FLAGS)) {
                folder.announceKeywords(message.getFlags());
                folder.markFlagsKnown(message);
            }
            long uid = SelectedFolder.getUid(message);
            ResponseWriter writer =
                    session.getWriter().write("* ").write(folder.getView().getSequenceNumber(uid));
            String separator = " FETCH (";
            for (FetchItem item : responseItems) {
                item.write(
                        writer.write(separator),
                        message,
                        email,
                        folder.getView().isRecent(uid));
                separator = " ";
            }
            writer.writeLine(")");
            return true;
        }
    }

    /** Returns the items of a response that also reports a flag change (RFC 7162 section 3.1). */
    private Set<FetchItem> addFlagItems(Session session) {
        Set<FetchItem> extendedItems = new LinkedHashSet<>();
        if (session.isEnabled(Extension.CONDSTORE)) {
            extendedItems.addAll(List.of(Attribute.UID, Attribute.MODSEQ));
        } else if (items.contains(Attribute.UID)) {
            extendedItems.add(Attribute.UID);
        }
        extendedItems.add(Attribute.FLAGS);
        extendedItems.addAll(items);
        return extendedItems;
    }

    /** Also names the messages that have \Seen already, because they may not have it on another timeline. */
    private void markSeen(Session session, UidSet uids) {
        if (uids.isEmpty()) {
            return;
        }
        Selection selection = Selection.newBuilder()
                .setFolderId(session.getSelectedFolder().getView().getFolderId())
                .setUids(uids.toProto())
                .build();
        StoreFlags.Builder request = StoreFlags.newBuilder()
                .setOperation(FlagOperation.FLAG_OPERATION_ADD)
                .setFlags(Flags.of(Flags.SEEN))
                .setImplicit(true)
                .setBodyFetched(showsBody() && uids.size() == 1);
        session.getMailbox()
                .writePages(
                        selection,
                        page -> MailboxRequest.newBuilder().setStoreFlags(request.setSelection(page)),
                        _ -> {});
    }

    private void parseModifier(CommandReader reader) {
        String name = reader.readName();
        switch (name) {
            case "CHANGEDSINCE" -> {
                reader.expect(' ');
                changedSince = OptionalLong.of(reader.readModseq());
            }
            case "VANISHED" -> vanished = true;
            default -> throw ImapException.bad("Unknown FETCH modifier " + name);
        }
    }
}
