package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The state and the limits that a run of a {@link UserScript} shares with the scripts that it includes (RFC 6609). */
final class UserRun {
    private final UserScript.Context context;
    private final Map<String, String> globalValues = new HashMap<>();
    private final List<String> includedNames = new ArrayList<>();
    private final List<String> includeStack = new ArrayList<>();
    private long matchStepCount;

    UserRun(UserScript.Context context) {
        this.context = context;
    }

    long getTimeMs() {
        return context.timeMs();
    }

    Map<String, String> getGlobalValues() {
        return globalValues;
    }

    void addMatchSteps(long stepCount) {
        matchStepCount += stepCount;
        if (matchStepCount > UserScript.MAX_MATCH_STEP_COUNT) {
            throw new SieveRuntimeException("the script's patterns need more than " + UserScript.MAX_MATCH_STEP_COUNT
                    + " steps for this email; use :contains instead of :regex or :matches");
        }
    }

    /** Returns how the script of {@code parent} continues. */
    Command.ControlFlow runInclude(Command.Include include, Evaluation parent) {
        String name = include.name();
        if (include.once() && includedNames.contains(name)) {
            return Command.ControlFlow.CONTINUE;
        }
        UserScript script = context.scripts().apply(name);
        if (script == null) {
            if (include.optional()) {
                return Command.ControlFlow.CONTINUE;
            }
            throw new SieveRuntimeException("the included script \"" + name + "\" does not exist");
        }
        if (includeStack.contains(name)) {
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
