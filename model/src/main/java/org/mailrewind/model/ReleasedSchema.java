package org.mailrewind.model;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;

/**
 * Keeps a message that a shard logs within what every replica at a feature level can read. Release 0.1.0 ignores an
 * unknown field, so a later release that used it would diverge, and release 0.2.0 halts on one.
 */
public final class ReleasedSchema {
    /** The message needs a higher feature level as a whole. Its sender may retry after the upgrade. */
    public static final class LevelTooLowException extends Exception {
        private static final long serialVersionUID = 1;

        LevelTooLowException(GenericDescriptor part, FeatureLevel level) {
            super(part.getFullName() + " is not available at feature level " + level.getNumber()
                    + "; finish the upgrade, then try again");
        }
    }

    /** A field of a message type, or a value of an enum type. */
    private record Member(String typeName, int number) {}

    private static final Map<Member, FeatureLevel> FIRST_LEVELS = readFirstLevels();

    private ReleasedSchema() {}

    /**
     * Returns {@code message} without the fields, at any depth, that are later than {@code level}.
     *
     * @throws LevelTooLowException if an enum value or the member of a oneof, such as an operation, is later
     */
    @SuppressWarnings("unchecked") // A message's builder builds the same type.
    public static <M extends Message> M restrictToLevel(M message, FeatureLevel level) throws LevelTooLowException {
        if (level == FeatureLevel.LATEST) {
            return message;
        }
        Message.Builder builder = message.toBuilder();
        for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
            FieldDescriptor field = entry.getKey();
            if (!isAvailable(field.getContainingType(), field.getNumber(), level)) {
                if (field.getRealContainingOneof() != null) {
                    throw new LevelTooLowException(field, level);
                }
                builder.clearField(field);
            } else if (entry.getValue() instanceof List<?> values) {
                for (int index = 0; index < values.size(); index++) {
                    builder.setRepeatedField(field, index, restrictValue(values.get(index), level));
                }
            } else {
                builder.setField(field, restrictValue(entry.getValue(), level));
            }
        }
        return (M) builder.build();
    }

    private static Object restrictValue(Object value, FeatureLevel level) throws LevelTooLowException {
        if (value instanceof EnumValueDescriptor constant
                && !isAvailable(constant.getType(), constant.getNumber(), level)) {
            throw new LevelTooLowException(constant, level);
        }
        return value instanceof Message nested ? restrictToLevel(nested, level) : value;
    }

    private static boolean isAvailable(GenericDescriptor type, int number, FeatureLevel level) {
        return level.isAtLeast(FIRST_LEVELS.getOrDefault(new Member(type.getFullName(), number), FeatureLevel.LATEST));
    }

    private static Map<Member, FeatureLevel> readFirstLevels() {
        Properties table = new Properties();
        try (InputStream input = ReleasedSchema.class.getResourceAsStream("released-schema.properties")) {
            table.load(Objects.requireNonNull(input));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Pattern numberPattern = Pattern.compile("\\d+");
        Map<Member, FeatureLevel> firstLevels = new HashMap<>();
        for (String typeName : table.stringPropertyNames()) {
            String[] columns = table.getProperty(typeName).split("\\|", -1);
            for (int index = 0; index < columns.length; index++) {
                FeatureLevel level = FeatureLevel.fromNumber(index + 1L);
                numberPattern
                        .matcher(columns[index])
                        .results()
                        .forEach(number ->
                                firstLevels.put(new Member(typeName, Integer.parseInt(number.group())), level));
            }
        }
        return Map.copyOf(firstLevels);
    }
}
