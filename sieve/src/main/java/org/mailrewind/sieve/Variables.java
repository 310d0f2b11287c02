package org.mailrewind.sieve;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.model.proto.FlagSet;

/** The named variables and the match variables of one evaluation (RFC 5229). An unset variable is empty. */
final class Variables {
    private final Map<String, String> valuesByName = new HashMap<>();
    private List<String> captures = List.of();

    /** @param name a lower-case identifier, or the number of a match variable */
    String getValue(String name) {
        if (!Character.isDigit(name.charAt(0))) {
            return valuesByName.getOrDefault(name, "");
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
        valuesByName.put(name, truncateValue(value));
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
