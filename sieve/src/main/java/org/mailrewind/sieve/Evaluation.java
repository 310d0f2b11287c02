package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.AbridgedEmail;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.HeaderIndex;
import org.mailrewind.mime.MimePart;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.FlagSet;

/** One run of a script over one email. Whatever the tests read is computed on first use and then cached. */
final class Evaluation {
    private static final List<SieveTarget> KEEP_IN_INBOX =
            List.of(new SieveTarget(FolderNames.INBOX, List.of(), false));

    /** A cached value's objects and its references, without its bytes. */
    static final int VALUE_OVERHEAD_BYTES = 80;

    /** The index entry and the decoded value of a field of three bytes, which also covers decoding a long one. */
    private static final int MEMORY_PER_HEADER_BYTE = 32;

    private static final ThreadLocal<HeaderIndex> HEADER_INDEXES = ThreadLocal.withInitial(HeaderIndex::new);

    private final ScanPlan plan;
    private final SieveInput input;
    private final DecodingVersion version;
    private final LongConsumer memory;
    private long memoryBytes;

    private final ByteRange[][] valuesBySource;
    private final long[] searchResults;
    private final boolean[] searchesDone;
    private @Nullable HeaderIndex headers;
    private @Nullable Variables variables;
    private @Nullable AbridgedEmail abridged;
    private @Nullable ByteBuffer wholeEmail;
    private @Nullable List<MimePart> wholeParts;
    private @Nullable Map<MimePart, ByteRange> textsByPart;

    private final List<SieveTarget> targets = new ArrayList<>(1);
    private FlagSet flags = Flags.NONE;
    private boolean implicitKeep = true;

    Evaluation(ScanPlan plan, SieveInput input, DecodingVersion version, LongConsumer memory) {
        this.version = version;
        this.plan = plan;
        this.input = input;
        this.memory = memory;
        valuesBySource = new ByteRange[plan.getSources().size()][];
        searchResults = new long[plan.getSearches().size()];
        searchesDone = new boolean[searchResults.length];
    }

    List<SieveTarget> computeVerdict(List<Command> script) {
        addMemory((long) Math.min(input.headers().remaining(), SieveScript.MAX_HEADER_BYTES) * MEMORY_PER_HEADER_BYTE);
        try {
            runBlock(script);
        } catch (SieveRuntimeException e) {
            return KEEP_IN_INBOX;
        } finally {
            if (headers != null) {
                headers.clear();
            }
        }
        if (implicitKeep) {
            if (targets.isEmpty() && flags.equals(Flags.NONE)) {
                return KEEP_IN_INBOX;
            }
            addTarget(FolderNames.INBOX, flags, false);
        }
        // A runtime error: RFC 5228 2.10.6 cancels the script's actions and keeps the email.
        return targets.size() > SieveScript.MAX_TARGET_COUNT || targets.stream().anyMatch(Evaluation::hasExcessKeywords)
                ? KEEP_IN_INBOX
                : List.copyOf(targets);
    }

    private static boolean hasExcessKeywords(SieveTarget target) {
        return target.flags().size() > Flags.MAX_KEYWORD_COUNT
                && target.flags().stream().filter(Flags::isValidKeyword).count() > Flags.MAX_KEYWORD_COUNT;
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
                    addTarget(action.folder().apply(this), action.flags().apply(this), action.create());
                    implicitKeep &= action.copy();
                }
                case Command.ChangeFlags action -> changeFlags(action);
                case Command.SetVariable action ->
                    getVariables().setValue(action.name(), action.value().apply(this));
                case Command.Discard _ -> implicitKeep = false;
                case Command.Stop _ -> {
                    return false;
                }
            }
        }
        return true;
    }

    private void changeFlags(Command.ChangeFlags action) {
        String variable = action.variable();
        FlagSet changed = Flags.apply(
                variable == null ? flags : getVariables().getFlags(variable),
                action.operation(),
                action.flags().apply(this));
        if (variable == null) {
            flags = changed;
        } else {
            getVariables().setValue(variable, String.join(" ", Flags.toNames(changed)));
        }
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
        List<String> flagNames = Flags.isEmpty(targetFlags) ? List.of() : List.copyOf(Flags.toNames(targetFlags));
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

    /** Reports an allocation before it is made, or a release as a negative size. */
    void addMemory(long deltaBytes) {
        memoryBytes += deltaBytes;
        memory.accept(deltaBytes);
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    SieveInput getInput() {
        return input;
    }

    FlagSet getFlags() {
        return flags;
    }

    Variables getVariables() {
        if (variables == null) {
            variables = new Variables();
        }
        return variables;
    }

    HeaderIndex getHeaders() {
        if (headers == null) {
            headers = HEADER_INDEXES.get();
            headers.scan(getHeaderBlock(), plan.getHeaderNames());
        }
        return headers;
    }

    /** Finds fields that have no slot. {@link ScanPlan#mayReadField} must hold for {@code names}. */
    Stream<HeaderField> streamFields(List<String> names) {
        return names.stream().flatMap(getHeaderBlock()::streamFields);
    }

    Stream<ByteRange> decodeFields(List<String> names) {
        return streamFields(names).map(field -> trimDecodedValue(field.decodeValue(version)));
    }

    /** RFC 5228 5.7 ignores surrounding whitespace, which an encoded word can hold too. */
    ByteRange trimDecodedValue(ByteRange value) {
        return hasVersion3() ? value.trim() : value;
    }

    DecodingVersion getVersion() {
        return version;
    }

    boolean hasVersion3() {
        return version.isAtLeast(DecodingVersion.RELEASE_0_3);
    }

    /** RFC 5173 section 4: no body test holds for an email without the blank line after its header. */
    boolean lacksBody(ByteBuffer email) {
        return hasVersion3() && !HeaderBlock.hasBody(email);
    }

    private HeaderBlock getHeaderBlock() {
        ByteBuffer block = input.headers();
        return HeaderBlock.of(
                block.remaining() > SieveScript.MAX_HEADER_BYTES
                        ? block.slice(block.position(), SieveScript.MAX_HEADER_BYTES)
                        : block);
    }

    ByteBuffer getWholeEmail() {
        if (wholeEmail == null) {
            addMemoryForEmail();
            wholeEmail = input.email().readWhole();
        }
        return wholeEmail;
    }

    private List<MimePart> getWholeParts() {
        if (wholeParts == null) {
            wholeParts = parseEmail(getWholeEmail()).flatten();
        }
        return wholeParts;
    }

    /** Returns the email's MIME parts. Only the leaves for which {@code isNeeded} is true are sure to have their bodies. */
    List<MimePart> getBodyParts(Predicate<MimePart> isNeeded) {
        List<MimePart> parts = getParts(isNeeded);
        return lacksBody(parts.getFirst().getHeaderBytes()) ? List.of() : parts;
    }

    private List<MimePart> getParts(Predicate<MimePart> isNeeded) {
        if (wholeParts != null) {
            return wholeParts;
        }
        if (abridged != null) {
            return abridged.isCompleteFor(isNeeded) ? abridged.getParts() : getWholeParts();
        }
        long startBytes = memoryBytes;
        if (tryReadAbridged(isNeeded)) {
            return getParts(isNeeded);
        }
        addMemory(startBytes - memoryBytes);
        return getWholeParts();
    }

    /** Keeps the abridged email only if it has the needed parts. */
    private boolean tryReadAbridged(Predicate<MimePart> isNeeded) {
        addMemoryForEmail();
        AbridgedEmail email = input.email().readAbridged(this::parseEmail);
        abridged = email.isCompleteFor(isNeeded) ? email : null;
        return abridged != null;
    }

    /** The buffer is copied whenever it grows. */
    private void addMemoryForEmail() {
        addMemory(2 * input.sizeBytes());
        addMemory(-input.sizeBytes());
    }

    private MimePart parseEmail(ByteBuffer email) {
        return MimePart.parseMetered(email, version, this::addMemory);
    }

    /** Body transforms that select the same part share one copy of its text. */
    ByteRange getText(MimePart part) {
        if (textsByPart == null) {
            textsByPart = new HashMap<>();
        }
        return textsByPart.computeIfAbsent(part, key -> key.decodeText(this::addMemory));
    }

    ByteRange[] getValues(int sourceId) {
        ByteRange[] values = valuesBySource[sourceId];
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
}
