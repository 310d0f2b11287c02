package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.Address;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.MimePart;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.FlagSet;

/** One run of a script over one email. Whatever the tests read is computed on first use and then cached. */
final class Evaluation {
    private static final List<SieveTarget> KEEP_IN_INBOX =
            List.of(new SieveTarget(FolderNames.INBOX, List.of(), false));

    private final ScanPlan plan;
    private final SieveInput input;

    private final @Nullable List<HeaderField>[] fieldsBySlot;
    private final @Nullable List<Address.Mailbox>[] mailboxesBySlot;
    private final @Nullable List<ByteRange>[] valuesBySource;
    private final long[] searchResults;
    private final boolean[] searchesDone;
    private boolean headersScanned;
    private @Nullable List<MimePart> parts;

    private final List<SieveTarget> targets = new ArrayList<>();
    private FlagSet flags = Flags.NONE;
    private boolean implicitKeep = true;

    Evaluation(ScanPlan plan, SieveInput input) {
        this.plan = plan;
        this.input = input;
        fieldsBySlot = createListArray(plan.getSlotCount());
        mailboxesBySlot = createListArray(plan.getSlotCount());
        valuesBySource = createListArray(plan.getSources().size());
        searchResults = new long[plan.getSearches().size()];
        searchesDone = new boolean[searchResults.length];
    }

    List<SieveTarget> computeVerdict(List<Command> script) {
        runBlock(script);
        if (implicitKeep) {
            if (targets.isEmpty() && flags.equals(Flags.NONE)) {
                return KEEP_IN_INBOX;
            }
            addTarget(FolderNames.INBOX, flags, false);
        }
        // The one runtime error: RFC 5228 2.10.6 cancels the script's actions and keeps the email.
        return targets.size() > SieveScript.MAX_TARGET_COUNT ? KEEP_IN_INBOX : List.copyOf(targets);
    }

    /** Returns false once the script has stopped. */
    private boolean runBlock(List<Command> block) {
        for (int index = 0; index < block.size(); index++) {
            switch (block.get(index)) {
                case Command.If conditional -> {
                    if (!runFirstMatchingBranch(conditional.branches())) {
                        return false;
                    }
                }
                case Command.FileInto action -> {
                    addTarget(action.folder(), action.flags() == null ? flags : action.flags(), action.create());
                    implicitKeep &= action.copy();
                }
                case Command.ChangeFlags action -> flags = Flags.apply(flags, action.operation(), action.flags());
                case Command.Discard _ -> implicitKeep = false;
                case Command.Stop _ -> {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean runFirstMatchingBranch(List<Command.Branch> branches) {
        for (int index = 0; index < branches.size(); index++) {
            if (branches.get(index).condition().holds(this)) {
                return runBlock(branches.get(index).block());
            }
        }
        return true;
    }

    /** A folder that is named again keeps its index and takes the later flags (RFC 5232 section 3). */
    private void addTarget(String folder, FlagSet targetFlags, boolean create) {
        List<String> flagNames = List.copyOf(Flags.toNames(targetFlags));
        for (int index = 0; index < targets.size(); index++) {
            if (targets.get(index).folder().equals(folder)) {
                targets.set(
                        index,
                        new SieveTarget(
                                folder, flagNames, create || targets.get(index).create()));
                return;
            }
        }
        if (targets.size() <= SieveScript.MAX_TARGET_COUNT) {
            targets.add(new SieveTarget(folder, flagNames, create));
        }
    }

    SieveInput getInput() {
        return input;
    }

    FlagSet getFlags() {
        return flags;
    }

    List<HeaderField> getFields(int slot) {
        if (!headersScanned) {
            scanHeaders();
        }
        List<HeaderField> fields = fieldsBySlot[slot];
        return fields == null ? List.of() : fields;
    }

    private void scanHeaders() {
        headersScanned = true;
        ByteBuffer headers = input.headers();
        if (headers.remaining() > SieveScript.MAX_HEADER_BYTES) {
            headers = headers.slice(headers.position(), SieveScript.MAX_HEADER_BYTES);
        }
        for (HeaderCursor cursor = HeaderBlock.of(headers).openCursor(); cursor.advance(); ) {
            int slot = plan.findSlot(cursor);
            if (slot != ScanPlan.NO_SLOT) {
                List<HeaderField> fields = fieldsBySlot[slot];
                if (fields == null) {
                    fields = new ArrayList<>(2);
                    fieldsBySlot[slot] = fields;
                }
                fields.add(cursor.getField());
            }
        }
    }

    List<Address.Mailbox> getMailboxes(int slot) {
        List<Address.Mailbox> mailboxes = mailboxesBySlot[slot];
        if (mailboxes == null) {
            mailboxes = new ArrayList<>();
            for (HeaderField field : getFields(slot)) {
                for (Address address : field.parseAddresses()) {
                    mailboxes.addAll(address.getMailboxes());
                }
            }
            mailboxesBySlot[slot] = mailboxes;
        }
        return mailboxes;
    }

    /** Returns the email's MIME parts, the root first. */
    List<MimePart> getParts() {
        if (parts == null) {
            parts = MimePart.parse(input.email().get()).flatten();
        }
        return parts;
    }

    List<ByteRange> getValues(int sourceId) {
        List<ByteRange> values = valuesBySource[sourceId];
        if (values == null) {
            values = plan.getSources().get(sourceId).extractValues(this);
            valuesBySource[sourceId] = values;
        }
        return values;
    }

    /** Returns a bit for each of the search's tests that holds. */
    long runSearch(int searchId) {
        if (!searchesDone[searchId]) {
            ScanPlan.Search search = plan.getSearches().get(searchId);
            searchResults[searchId] = search.automaton().search(getValues(search.sourceId()));
            searchesDone[searchId] = true;
        }
        return searchResults[searchId];
    }

    @SuppressWarnings("unchecked") // Java cannot create an array of a generic type.
    private static <T> @Nullable List<T>[] createListArray(int length) {
        return (List<T>[]) new List<?>[length];
    }
}
