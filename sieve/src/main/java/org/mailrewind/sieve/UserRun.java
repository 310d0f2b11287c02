package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;

/**
 * The state and the limits that a run of a {@link UserScript} shares with the scripts that it includes (RFC 6609). Below
 * feature level 5 only the includes and the steps of comparisons are limited.
 */
final class UserRun {
    /** A row lookup, on the leader and again on each replica's apply thread. */
    private static final int STEPS_PER_MAILBOX_TEST = 500;

    private static final int MAILBOX_TEST_OVERHEAD_BYTES = 256;

    private final UserScript.Context context;
    private final boolean hasLevel5;
    private final LongConsumer memory;
    private final long maxMemoryBytes;
    private final Map<String, String> globalValues = new HashMap<>();
    private final List<String> includedNames = new ArrayList<>();
    private final List<String> includeStack = new ArrayList<>();
    private long stepCount;
    private long memoryBytes;
    private long resultSize;
    private int folderTestCount;
    private int duplicateTestCount;

    UserRun(UserScript.Context context, long emailSizeBytes, LongConsumer memory) {
        this.context = context;
        this.memory = memory;
        hasLevel5 = context.level().isAtLeast(FeatureLevel.RELEASE_0_5);
        maxMemoryBytes = UserScript.computeMaxRunMemoryBytes(emailSizeBytes);
    }

    long getTimeMs() {
        return context.timeMs();
    }

    int getOmittedHeaderBytes() {
        return context.omittedHeaderBytes();
    }

    Map<String, String> getGlobalValues() {
        return globalValues;
    }

    void addMatchSteps(long extraCount) {
        stepCount += extraCount;
        if (stepCount > UserScript.MAX_STEP_COUNT) {
            throw new SieveRuntimeException("the script needs more than " + UserScript.MAX_STEP_COUNT
                    + " steps for this email; use :contains instead of :regex or :matches, and shorter variables");
        }
    }

    /** Counts work other than comparisons. */
    void addOtherSteps(long extraCount) {
        if (hasLevel5) {
            addMatchSteps(extraCount);
        }
    }

    void addMemory(long deltaBytes) {
        memoryBytes += deltaBytes;
        if (hasLevel5 && memoryBytes > maxMemoryBytes) {
            throw new SieveRuntimeException(
                    "the script needs more than " + (maxMemoryBytes >> 20) + " MiB of memory for this email");
        }
        memory.accept(deltaBytes);
    }

    /** The delivery's log command has each tested name that a folder can have. */
    void addFolderTest(String name, Evaluation evaluation) {
        int loggedLength = name.length() > FolderNames.MAX_LENGTH_BYTES ? 0 : name.length();
        addResultSize(loggedLength);
        addMailboxTest(++folderTestCount, UserScript.MAX_FOLDER_TEST_COUNT, "mailboxexists", evaluation);
        addMemory((long) Character.BYTES * loggedLength);
    }

    void addDuplicateTest(Evaluation evaluation) {
        addMailboxTest(++duplicateTestCount, UserScript.MAX_DUPLICATE_TEST_COUNT, "duplicate", evaluation);
    }

    private void addMailboxTest(int testCount, int maxCount, String testName, Evaluation evaluation) {
        if (hasLevel5 && testCount > maxCount) {
            throw new SieveRuntimeException("the script runs more than " + maxCount + " '" + testName + "' tests");
        }
        evaluation.addSteps(STEPS_PER_MAILBOX_TEST);
        addMemory(MAILBOX_TEST_OVERHEAD_BYTES);
    }

    /** Counts the keywords and the texts of {@code result} towards {@link UserScript#MAX_RESULT_CHARACTERS}. */
    void addResult(ScriptResult result) {
        for (SieveTarget target : result.targets()) {
            target.flags().forEach(flag -> addResultSize(flag.length()));
        }
        for (OutboundAction action : result.outboundActions()) {
            addResultSize(
                    switch (action) {
                        case OutboundAction.Redirect redirect ->
                            redirect.address().length();
                        case OutboundAction.Reject reject -> reject.reason().length();
                        case OutboundAction.Vacation vacation ->
                            vacation.reason().length()
                                    + (vacation.subject() == null
                                            ? 0
                                            : vacation.subject().length());
                    });
        }
    }

    private void addResultSize(int characterCount) {
        resultSize += characterCount;
        if (hasLevel5 && resultSize > UserScript.MAX_RESULT_CHARACTERS) {
            throw new SieveRuntimeException("the script's keywords, tested folder names and reply exceed "
                    + UserScript.MAX_RESULT_CHARACTERS + " characters");
        }
    }

    /** Returns how the script of {@code parent} continues. */
    Command.ControlFlow runInclude(Command.Include include, Evaluation parent) {
        String name = include.name();
        boolean isMainScript = hasLevel5 && name.equals(context.name());
        if (include.once() && (isMainScript || includedNames.contains(name))) {
            return Command.ControlFlow.CONTINUE;
        }
        UserScript script = context.scripts().apply(name);
        if (script == null) {
            if (include.optional()) {
                return Command.ControlFlow.CONTINUE;
            }
            throw new SieveRuntimeException("the included script \"" + name + "\" does not exist");
        }
        if (isMainScript || includeStack.contains(name)) {
            throw new SieveRuntimeException("the script \"" + name + "\" includes itself");
        }
        if (includeStack.size() == UserScript.MAX_INCLUDE_DEPTH
                || includedNames.size() == UserScript.MAX_INCLUDE_COUNT) {
            throw new SieveRuntimeException("a run may include " + UserScript.MAX_INCLUDE_COUNT
                    + " scripts, to a depth of " + UserScript.MAX_INCLUDE_DEPTH);
        }
        includedNames.add(name);
        includeStack.add(name);
        Command.ControlFlow flow = parent.runIncludedScript(script);
        includeStack.removeLast();
        return flow == Command.ControlFlow.STOP ? flow : Command.ControlFlow.CONTINUE;
    }
}
