package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.HeaderIndex;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;

/** One run of a script over one email. Whatever the tests read is computed on first use and then cached. */
final class Evaluation {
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
    private @Nullable EmailContent content;

    private final ActionList actions;
    private final @Nullable UserRun userRun;

    /** @param userRun null for the site filter */
    Evaluation(
            ScanPlan plan, SieveInput input, DecodingVersion version, LongConsumer memory, @Nullable UserRun userRun) {
        this(plan, input, version, memory, userRun, new ActionList());
    }

    private Evaluation(
            ScanPlan plan,
            SieveInput input,
            DecodingVersion version,
            LongConsumer memory,
            @Nullable UserRun userRun,
            ActionList actions) {
        this.userRun = userRun;
        this.actions = actions;
        this.version = version;
        this.plan = plan;
        this.input = input;
        this.memory = memory;
        valuesBySource = new ByteRange[plan.getSources().size()][];
        searchResults = new long[plan.getSearches().size()];
        searchesDone = new boolean[searchResults.length];
    }

    ScriptResult computeResult(List<Command> script) {
        addMemory((long) Math.min(input.headers().remaining(), SieveScript.MAX_HEADER_BYTES) * MEMORY_PER_HEADER_BYTE);
        try {
            runBlock(script);
        } catch (SieveRuntimeException e) {
            return ActionList.createErrorResult(String.valueOf(e.getMessage()));
        } finally {
            releaseHeaders();
        }
        return actions.buildResult();
    }

    Command.ControlFlow runIncludedScript(UserScript script) {
        // A thread has one header index, which getHeaders fills again afterwards.
        releaseHeaders();
        Evaluation included = new Evaluation(script.getPlan(), input, version, this::addMemory, userRun, actions);
        included.content = getContent();
        try {
            return included.runBlock(script.getCommands());
        } finally {
            included.releaseHeaders();
        }
    }

    private void releaseHeaders() {
        if (headers != null) {
            headers.clear();
            headers = null;
        }
    }

    private Command.ControlFlow runBlock(List<Command> block) {
        Command.ControlFlow flow = Command.ControlFlow.CONTINUE;
        for (int index = 0; index < block.size() && flow == Command.ControlFlow.CONTINUE; index++) {
            switch (block.get(index)) {
                case Command.If conditional -> flow = runFirstMatchingBranch(conditional.branches());
                case Command.FileInto action -> {
                    actions.addTarget(
                            action.folder().apply(this), action.flags().apply(this), action.create());
                    if (!action.copy()) {
                        actions.cancelImplicitKeep();
                    }
                }
                case Command.SendMail action -> {
                    actions.addOutboundAction(action.action().apply(this));
                    if (!action.copy()) {
                        actions.cancelImplicitKeep();
                    }
                }
                case Command.ChangeFlags action -> changeFlags(action);
                case Command.SetVariable action ->
                    getVariables().setValue(action.name(), action.value().apply(this));
                case Command.DeclareGlobals declaration -> getVariables().declareGlobals(declaration.names());
                case Command.Include include -> flow = getUserRun().runInclude(include, this);
                case Command.Discard _ -> actions.cancelImplicitKeep();
                case Command.Return _ -> flow = Command.ControlFlow.RETURN;
                case Command.Stop _ -> flow = Command.ControlFlow.STOP;
            }
        }
        return flow;
    }

    private void changeFlags(Command.ChangeFlags action) {
        String variable = action.variable();
        FlagSet changed = Flags.apply(
                variable == null ? actions.getFlags() : getVariables().getFlags(variable),
                action.operation(),
                action.flags().apply(this));
        if (variable == null) {
            actions.setFlags(changed);
        } else {
            getVariables().setValue(variable, String.join(" ", Flags.toNames(changed)));
        }
    }

    private Command.ControlFlow runFirstMatchingBranch(List<Command.Branch> branches) {
        for (int index = 0; index < branches.size(); index++) {
            if (branches.get(index).condition().holds(this)) {
                return runBlock(branches.get(index).block());
            }
        }
        return Command.ControlFlow.CONTINUE;
    }

    UserRun getUserRun() {
        return Objects.requireNonNull(userRun, "only a user's script can read the time or include another");
    }

    /** Counts a comparison towards {@link UserScript#MAX_MATCH_STEP_COUNT} before it is made. */
    void addMatchSteps(ByteRange value, long stepsPerByte) {
        if (userRun != null) {
            userRun.addMatchSteps((value.getLength() + 1L) * stepsPerByte);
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
        return actions.getFlags();
    }

    Variables getVariables() {
        if (variables == null) {
            variables = new Variables(userRun == null ? Map.of() : userRun.getGlobalValues());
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

    /** Finds fields by name. {@link ScanPlan#mayReadField} must hold for {@code names}. */
    Stream<HeaderField> streamFields(List<String> names) {
        if (userRun != null) {
            userRun.addMatchSteps((long) names.size() * HeaderBlock.findEnd(input.headers()));
        }
        return names.stream().flatMap(getHeaderBlock()::streamFields);
    }

    Stream<ByteRange> decodeFields(List<String> names) {
        return streamFields(names).map(this::decodeField);
    }

    ByteRange decodeField(HeaderField field) {
        return trimDecodedValue(field.decodeValue(version));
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

    private HeaderBlock getHeaderBlock() {
        ByteBuffer block = input.headers();
        return HeaderBlock.of(
                block.remaining() > SieveScript.MAX_HEADER_BYTES
                        ? block.slice(block.position(), SieveScript.MAX_HEADER_BYTES)
                        : block);
    }

    EmailContent getContent() {
        if (content == null) {
            content = new EmailContent(input, version, this::addMemory);
        }
        return content;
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
            ByteRange[] values = getValues(search.sourceId());
            for (ByteRange value : values) {
                addMatchSteps(value, 1);
            }
            searchResults[searchId] = search.automaton().search(values);
            searchesDone[searchId] = true;
        }
        return searchResults[searchId];
    }
}
