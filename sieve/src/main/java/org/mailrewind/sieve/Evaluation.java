package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.time.Duration;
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

    /** Compiling takes a step for this much of its result. */
    static final int COMPILED_BYTES_PER_STEP = 16;

    /** Passing one value to a comparison, whatever its length. */
    static final int STEPS_PER_VALUE = 8;

    /** Decoding a header field, or parsing its addresses. */
    private static final int STEPS_PER_FIELD_BYTE = 8;

    /** Scanning a header block, or decoding a body. */
    private static final int SCANNED_BYTES_PER_STEP = 2;

    /** The index entry and the decoded value of a field of three bytes, which also covers decoding a long one. */
    private static final int MEMORY_PER_HEADER_BYTE = 32;

    private static final ThreadLocal<HeaderIndex> HEADER_INDEXES = ThreadLocal.withInitial(HeaderIndex::new);

    private final ScanPlan plan;
    private final SieveInput input;
    private final DecodingVersion version;
    private final LongConsumer memory;
    private final @Nullable LongConsumer steps;
    private long memoryBytes;

    private final ByteRange[][] valuesBySource;
    private final long[] searchResults;
    private final boolean[] searchesDone;
    private @Nullable HeaderIndex headers;
    private @Nullable Variables variables;
    private @Nullable EmailContent content;

    private final ActionList actions;
    private final @Nullable UserRun userRun;

    private final boolean isIncluded;

    /**
     * @param steps null if nobody counts them, which requires that {@code userRun} is null
     * @param userRun null for the site filter
     */
    Evaluation(
            ScanPlan plan,
            SieveInput input,
            DecodingVersion version,
            LongConsumer memory,
            @Nullable LongConsumer steps,
            @Nullable UserRun userRun) {
        this(plan, input, version, memory, steps, userRun, null);
    }

    private Evaluation(
            ScanPlan plan,
            SieveInput input,
            DecodingVersion version,
            LongConsumer memory,
            @Nullable LongConsumer steps,
            @Nullable UserRun userRun,
            @Nullable ActionList parentActions) {
        this.steps = steps;
        isIncluded = parentActions != null;
        this.userRun = userRun;
        actions = parentActions == null ? new ActionList() : parentActions;
        this.version = version;
        this.plan = plan;
        this.input = input;
        this.memory = memory;
        valuesBySource = new ByteRange[plan.getSources().size()][];
        searchResults = new long[plan.getSearches().size()];
        searchesDone = new boolean[searchResults.length];
    }

    /** @param scriptStepCount covers the work that each command and test does regardless of the email and of variables */
    ScriptResult computeResult(List<Command> script, long scriptStepCount) {
        try {
            addMemory((long) getHeaderSizeBytes() * MEMORY_PER_HEADER_BYTE);
            addSteps(scriptStepCount);
            runBlock(script);
            ScriptResult result = actions.buildResult();
            if (userRun != null) {
                userRun.addResult(result);
            }
            return result;
        } catch (SieveRuntimeException e) {
            return ActionList.createErrorResult(String.valueOf(e.getMessage()));
        } finally {
            releaseHeaders();
        }
    }

    Command.ControlFlow runIncludedScript(UserScript script) {
        // A thread has one header index, which getHeaders fills again afterwards.
        releaseHeaders();
        Evaluation included = new Evaluation(script.getPlan(), input, version, memory, steps, userRun, actions);
        included.content = getContent();
        try {
            addSteps(script.getSourceLength());
            Command.ControlFlow flow = included.runBlock(script.getCommands());
            memory.accept(-included.memoryBytes);
            return flow;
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
                            action.folder().apply(this),
                            meterFlags(action.flags().apply(this)),
                            action.create());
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
                variable == null ? getFlags() : getVariableFlags(variable),
                action.operation(),
                action.flags().apply(this));
        if (variable == null) {
            if (userRun != null) {
                userRun.addMemory(Flags.estimateKeywordBytes(changed) - Flags.estimateKeywordBytes(actions.getFlags()));
            }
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

    /** Counts a comparison towards {@link UserScript#MAX_STEP_COUNT} before it is made. */
    void addMatchSteps(ByteRange value, long stepsPerByte) {
        if (steps != null) {
            long stepCount = (value.getLength() + 1L) * stepsPerByte;
            if (userRun != null) {
                userRun.addMatchSteps(stepCount);
            }
            steps.accept(stepCount);
            addSteps(STEPS_PER_VALUE);
        }
    }

    /** Counts other work, which {@link UserRun} limits only from feature level 5. */
    void addSteps(long stepCount) {
        if (steps != null) {
            if (userRun != null) {
                userRun.addOtherSteps(stepCount);
            }
            steps.accept(stepCount);
        }
    }

    boolean testFolder(String name) {
        if (userRun != null) {
            userRun.addFolderTest(name, this);
        }
        return input.folderExists().test(name);
    }

    boolean testDuplicate(String handle, ByteRange id, Duration window, boolean renews) {
        if (userRun != null) {
            userRun.addDuplicateTest(this);
        }
        return input.duplicates().testAndTrack(handle, id, window, renews);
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
        return meterFlags(actions.getFlags());
    }

    FlagSet getVariableFlags(String name) {
        addSteps((long) Template.STEPS_PER_CHARACTER
                * getVariables().getValue(name).length());
        return getVariables().getFlags(name);
    }

    /** Counts the steps of sorting or copying {@code flags}. */
    private FlagSet meterFlags(FlagSet flags) {
        if (steps != null) {
            addSteps(Flags.estimateKeywordBytes(flags));
        }
        return flags;
    }

    Variables getVariables() {
        if (variables == null) {
            variables = new Variables(userRun == null ? Map.of() : userRun.getGlobalValues(), this::addMemory, memory);
        }
        return variables;
    }

    HeaderIndex getHeaders() {
        if (headers == null) {
            addSteps(getHeaderSizeBytes() / SCANNED_BYTES_PER_STEP);
            headers = HEADER_INDEXES.get();
            headers.scan(getHeaderBlock(), plan.getHeaderNames());
        }
        return headers;
    }

    /** Finds fields by name. {@link ScanPlan#mayReadField} must hold for {@code names}. */
    Stream<HeaderField> streamFields(List<String> names) {
        Stream<HeaderField> fields = names.stream().flatMap(getHeaderBlock()::streamFields);
        if (steps == null) {
            return fields;
        }
        long stepCount = (long) names.size() * (HeaderBlock.findEnd(input.headers()) + getOmittedHeaderBytes());
        if (userRun != null) {
            userRun.addMatchSteps(stepCount);
        }
        steps.accept(stepCount);
        return fields.map(field -> {
            addSteps((long) STEPS_PER_FIELD_BYTE * field.getRawBytes().length);
            return field;
        });
    }

    /** Counts the steps of decoding the fields in a header slot. */
    void addSlotSteps(int slot) {
        if (steps != null) {
            addSteps(STEPS_PER_FIELD_BYTE * getHeaders().countFieldBytes(slot));
        }
    }

    /** The main script's estimate for the header block covers only its own values. */
    void addFieldMemory(ByteRange value) {
        if (isIncluded) {
            addMemory(VALUE_OVERHEAD_BYTES + value.getLength());
        }
    }

    private int getHeaderSizeBytes() {
        return Math.min(input.headers().remaining() + getOmittedHeaderBytes(), SieveScript.MAX_HEADER_BYTES);
    }

    private int getOmittedHeaderBytes() {
        return userRun == null ? 0 : userRun.getOmittedHeaderBytes();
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
            ValueSource source = plan.getSources().get(sourceId);
            if (steps != null && source instanceof BodySource) {
                addSteps(input.sizeBytes() / SCANNED_BYTES_PER_STEP);
            }
            values = source.extractValues(this);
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
