package org.mailrewind.sieve;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.mailrewind.model.proto.FlagSet;

/** The named variables and the match variables of one evaluation (RFC 5229). An unset variable is empty. */
final class Variables {
    static final String GLOBAL_PREFIX = "global.";

    private final Map<String, String> valuesByName = new HashMap<>();
    private final Map<String, String> globalValues;
    private Set<String> globalNames = Set.of();
    private List<String> captures = List.of();

    /** @param globalValues shared with the other scripts of the run (RFC 6609 3.4) */
    Variables(Map<String, String> globalValues) {
        this.globalValues = globalValues;
    }

    void declareGlobals(List<String> names) {
        globalNames = new HashSet<>(globalNames);
        globalNames.addAll(names);
    }

    private Map<String, String> getScope(String name) {
        return name.startsWith(GLOBAL_PREFIX) || globalNames.contains(name) ? globalValues : valuesByName;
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
        getScope(name).put(removeNamespace(name), truncateValue(value));
    }

    void setCaptures(List<String> values) {
        captures = values.stream().map(Variables::truncateValue).toList();
    }

    static String truncateValue(String value) {
        return value.codePointCount(0, value.length()) <= SieveScript.MAX_VARIABLE_CHARACTERS
                ? value
                : value.substring(0, value.offsetByCodePoints(0, SieveScript.MAX_VARIABLE_CHARACTERS));
    }
}
