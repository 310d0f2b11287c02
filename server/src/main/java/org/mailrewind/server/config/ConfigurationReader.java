package org.mailrewind.server.config;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.Durations;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.security.IpNetwork;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Binds a YAML file to a record whose components carry {@link Setting}. Paths are relative to the file. */
public final class ConfigurationReader {
    private static final Set<Class<?>> SCALAR_RECORDS = Set.of(ByteSize.class, IpNetwork.class, NodeAddress.class);

    private final Path file;
    private final Map<String, Integer> lineNumbers = new HashMap<>();

    private ConfigurationReader(Path file) {
        this.file = file;
    }

    /** Reads and validates {@code file}. The exception's message names the file, the line and the key. */
    public static <T extends Record> T readFile(Path file, Class<T> type) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            Node root = new Yaml().compose(new UnicodeReader(input));
            return type.cast(new ConfigurationReader(file).bindSection(type, root, ""));
        } catch (MarkedYAMLException e) {
            throw new IOException(
                    file + ": line " + (e.getProblemMark().getLine() + 1) + ": invalid YAML: " + e.getProblem(), e);
        } catch (YAMLException e) {
            throw new IOException(file + " is not YAML text in UTF-8: " + e.getMessage(), e);
        }
    }

    static String getKey(RecordComponent component) {
        return component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
    }

    static boolean isSection(Type type) {
        return type instanceof Class<?> raw && raw.isRecord() && !SCALAR_RECORDS.contains(raw);
    }

    static boolean isNullable(RecordComponent component) {
        return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    static List<String> listChoices(Class<?> enumType) {
        return Arrays.stream(enumType.getEnumConstants())
                .map(value -> value.toString().toLowerCase(Locale.ROOT))
                .toList();
    }

    private Object bindSection(Class<?> type, @Nullable Node node, String path) throws IOException {
        RecordComponent[] components = type.getRecordComponents();
        List<String> keys =
                Arrays.stream(components).map(ConfigurationReader::getKey).toList();
        Map<String, Node> values = node == null ? Map.of() : readMapping(node, path, keys);
        @Nullable Object[] arguments = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            arguments[index] =
                    bindComponent(components[index], values.get(keys.get(index)), joinPath(path, keys.get(index)));
        }
        try {
            return type.getConstructor(Arrays.stream(components)
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(arguments);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof InvalidSettingException invalid) {
                throw createError(joinPath(path, invalid.getKey()), invalid.getMessage());
            }
            throw new IllegalStateException("the constructor of " + type + " failed", e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(type + " must be a public record", e);
        }
    }

    private Map<String, Node> readMapping(Node node, String path, List<String> keys) throws IOException {
        if (!(node instanceof MappingNode mapping)) {
            throw createError(path, "expected `key: value` lines with the keys " + String.join(", ", keys));
        }
        Map<String, Node> values = new HashMap<>();
        for (NodeTuple tuple : mapping.getValue()) {
            String key = tuple.getKeyNode() instanceof ScalarNode scalar ? scalar.getValue() : "?";
            String keyPath = joinPath(path, key);
            Integer previousLine = recordLine(keyPath, tuple.getKeyNode());
            if (!keys.contains(key)) {
                throw createError(keyPath, "unknown key; expected one of " + String.join(", ", keys));
            }
            if (previousLine != null) {
                throw createError(keyPath, "the key is already set on line " + previousLine);
            }
            if (!tuple.getValueNode().getTag().equals(Tag.NULL)) {
                values.put(key, tuple.getValueNode());
            }
        }
        return values;
    }

    private @Nullable Object bindComponent(RecordComponent component, @Nullable Node node, String path)
            throws IOException {
        Setting setting = component.getAnnotation(Setting.class);
        if (node == null && component.getType() == boolean.class && lineNumbers.containsKey(path)) {
            // Whoever writes `read_only:` does not mean its default.
            throw createError(path, "expected true or false");
        } else if (node == null
                && lineNumbers.containsKey(path)
                && isNullable(component)
                && (component.getType().isEnum() || component.getType() == List.class)) {
            // Nor does `role:` or `domains:`, whose default grants everything.
            throw createError(path, "expected a value");
        } else if (node != null) {
            return bindValue(component.getGenericType(), node, path, setting);
        } else if (!setting.defaultValue().isEmpty()) {
            return parseScalar(component.getType(), setting.defaultValue(), setting);
        } else if (isNullable(component)) {
            return null;
        } else if (component.getType() == List.class) {
            return List.of();
        } else if (isSection(component.getType())) {
            return bindSection(component.getType(), null, path);
        }
        throw createError(path, "this key is required");
    }

    private Object bindValue(Type type, Node node, String path, Setting setting) throws IOException {
        if (type instanceof ParameterizedType listType) {
            if (!(node instanceof SequenceNode sequence)) {
                throw createError(path, "expected a list");
            }
            List<Object> items = new ArrayList<>();
            for (Node item : sequence.getValue()) {
                String itemPath = joinPath(path, Integer.toString(items.size()));
                recordLine(itemPath, item);
                items.add(bindValue(listType.getActualTypeArguments()[0], item, itemPath, setting));
            }
            return List.copyOf(items);
        }
        if (isSection(type)) {
            return bindSection((Class<?>) type, node, path);
        }
        if (!(node instanceof ScalarNode scalar)) {
            throw createError(path, "expected a single value; quote it if it contains brackets");
        }
        try {
            return parseScalar((Class<?>) type, scalar.getValue(), setting);
        } catch (IllegalArgumentException e) {
            throw createError(path, e.getMessage());
        }
    }

    private Object parseScalar(Class<?> type, String text, Setting setting) {
        String lowerCase = text.toLowerCase(Locale.ROOT);
        if (type == int.class || type == Integer.class) {
            if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < setting.minimum()) {
                throw new IllegalArgumentException("'" + text + "' is not an integer of at least " + setting.minimum());
            }
            return Integer.parseInt(text);
        } else if (type == boolean.class) {
            return switch (lowerCase) {
                case "true", "yes", "on" -> true;
                case "false", "no", "off" -> false;
                default -> throw new IllegalArgumentException("'" + text + "' is neither true nor false");
            };
        } else if (type.isEnum()) {
            List<String> choices = listChoices(type);
            if (!choices.contains(lowerCase)) {
                throw new IllegalArgumentException("'" + text + "' is not one of " + String.join(", ", choices));
            }
            return type.getEnumConstants()[choices.indexOf(lowerCase)];
        } else if (type == Path.class) {
            return file.toAbsolutePath().resolveSibling(text).normalize();
        } else if (type == Duration.class) {
            Duration duration = Durations.parseDuration(text);
            if (duration.isZero() && setting.minimum() > 0) {
                throw new IllegalArgumentException("the duration must be longer than 0s");
            }
            return duration;
        } else if (type == ByteSize.class) {
            return ByteSize.parse(text);
        } else if (type == NodeAddress.class) {
            return NodeAddress.parse(text);
        } else if (type == URI.class) {
            try {
                return new URI(text);
            } catch (URISyntaxException e) {
                throw new IllegalArgumentException(e.getMessage() + "; in a URL, write a space as %20 and % as %25", e);
            }
        } else if (type == IpNetwork.class) {
            return IpNetwork.parse(text);
        }
        return text;
    }

    private @Nullable Integer recordLine(String path, Node node) {
        return lineNumbers.put(path, node.getStartMark().getLine() + 1);
    }

    /** A key that is absent is reported at the line of its nearest parent. */
    private IOException createError(String path, @Nullable String message) {
        String present = path;
        while (!present.isEmpty() && !lineNumbers.containsKey(present)) {
            present = present.substring(0, Math.max(0, present.lastIndexOf('.')));
        }
        String key = path.isEmpty() ? "" : path.replaceAll("\\.(\\d+)", "[$1]") + ": ";
        return new IOException(file + ": line " + lineNumbers.getOrDefault(present, 1) + ": " + key + message);
    }

    private static String joinPath(String parent, String key) {
        return parent.isEmpty() ? key : parent + "." + key;
    }
}
