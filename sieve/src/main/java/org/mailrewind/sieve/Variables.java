package org.mailrewind.sieve;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.mailrewind.model.proto.FlagSet;

/** The named variables and the match variables of one evaluation (RFC 5229). An unset variable is empty. */
final class Variables {
    static final String GLOBAL_PREFIX = "global.";

    private static final int VARIABLE_OVERHEAD_BYTES = 128;

    private final Map<String, String> valuesByName = new HashMap<>();
    private final Map<String, String> globalValues;
    private final LongConsumer localMemory;
    private final LongConsumer globalMemory;
    private Set<String> globalNames = Set.of();
    private List<String> captures = List.of();

    /**
     * @param globalValues shared with the other scripts of the run (RFC 6609 3.4)
     * @param localMemory gets the changes in size of the other variables, which end with this script
     */
    Variables(Map<String, String> globalValues, LongConsumer localMemory, LongConsumer globalMemory) {
        this.globalValues = globalValues;
        this.localMemory = localMemory;
        this.globalMemory = globalMemory;
    }

    void declareGlobals(List<String> names) {
        if (globalNames.isEmpty()) {
            globalNames = new HashSet<>();
        }
        globalNames.addAll(names);
    }

    private Map<String, String> getScope(String name) {
        return isGlobal(name) ? globalValues : valuesByName;
    }

    private boolean isGlobal(String name) {
        return name.startsWith(GLOBAL_PREFIX) || globalNames.contains(name);
    }

    private static String removeNamespace(String name) {
        return name.startsWith(GLOBAL_PREFIX) ? name.substring(GLOBAL_PREFIX.length()) : name;
    }

    /** @param name a lower-case identifier, or the number of a match variable */
    String getValue(String name) {
        if (!Character.isDigit(name.charAt(0))) {
            return getScope(name).getOrDefault(removeNamespace(name), "");
        }
        int index = Integer.parseInt(name);
        return index < captures.size() ? captures.get(index) : "";
    }

    FlagSet getFlags(String name) {
        try {
            return FlagLists.parseFlags(List.of(getValue(name)));
        } catch (IllegalArgumentException e) {
            throw new SieveRuntimeException(e);
        }
    }

    void setValue(String name, String value) {
        String truncated = truncateValue(value);
        String previous = getScope(name).put(removeNamespace(name), truncated);
        (isGlobal(name) ? globalMemory : localMemory)
                .accept(estimateSizeBytes(truncated) - (previous == null ? 0 : estimateSizeBytes(previous)));
    }

    void setCaptures(List<String> values) {
        long previousBytes = estimateCaptureBytes();
        captures = values.stream().map(Variables::truncateValue).toList();
        localMemory.accept(estimateCaptureBytes() - previousBytes);
    }

    private long estimateCaptureBytes() {
        return captures.stream().mapToLong(Variables::estimateSizeBytes).sum();
    }

    private static long estimateSizeBytes(String value) {
        return VARIABLE_OVERHEAD_BYTES + (long) Character.BYTES * value.length();
    }

    static String truncateValue(String value) {
        return value.codePointCount(0, value.length()) <= SieveScript.MAX_VARIABLE_CHARACTERS
                ? value
                : value.substring(0, value.offsetByCodePoints(0, SieveScript.MAX_VARIABLE_CHARACTERS));
    }
}
