package org.mailrewind.admin.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A JSON object from a request. A null field counts as absent; a field of the wrong type is refused. */
public final class Fields {
    private final JsonNode object;

    /** Refuses fields outside {@code names}: ignoring a misspelled one could widen an undo's scope. */
    Fields(JsonNode object, List<String> names) {
        this.object = object;
        object.fieldNames().forEachRemaining(name -> {
            if (!names.contains(name)) {
                throw ApiException.invalid("unknown field '" + name + "'; the fields are " + names);
            }
        });
    }

    public Optional<String> findText(String name) {
        return find(name, JsonNode::isTextual, "a string").map(JsonNode::textValue);
    }

    public String getText(String name) {
        return findText(name).orElseThrow(() -> ApiException.invalid("the field '" + name + "' is required"));
    }

    public Optional<Long> findCount(String name) {
        return find(
                        name,
                        value -> value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= 0,
                        "an integer that is not negative")
                .map(JsonNode::longValue);
    }

    public boolean getBoolean(String name, boolean defaultValue) {
        return find(name, JsonNode::isBoolean, "true or false")
                .map(JsonNode::booleanValue)
                .orElse(defaultValue);
    }

    public List<String> getTexts(String name, int maxCount) {
        return getElements(name, maxCount, JsonNode::isTextual, "strings")
                .map(JsonNode::textValue)
                .toList();
    }

    public Optional<Fields> findObject(String name, String... fieldNames) {
        return find(name, JsonNode::isObject, "an object").map(value -> new Fields(value, List.of(fieldNames)));
    }

    public List<Fields> getObjects(String name, int maxCount, String... fieldNames) {
        return getElements(name, maxCount, JsonNode::isObject, "objects")
                .map(element -> new Fields(element, List.of(fieldNames)))
                .toList();
    }

    private Stream<JsonNode> getElements(String name, int maxCount, Predicate<JsonNode> valid, String type) {
        return find(
                        name,
                        value -> value.isArray()
                                && value.size() <= maxCount
                                && value.valueStream().allMatch(valid),
                        "an array of at most " + maxCount + " " + type)
                .stream()
                .flatMap(JsonNode::valueStream);
    }

    private Optional<JsonNode> find(String name, Predicate<JsonNode> valid, String expected) {
        JsonNode value = object.get(name);
        if (value == null || value.isNull()) {
            return Optional.empty();
        }
        if (!valid.test(value)) {
            throw ApiException.invalid("the field '" + name + "' must be " + expected);
        }
        return Optional.of(value);
    }
}
