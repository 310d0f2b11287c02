package org.mailrewind.server.config;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;

/** Renders the keys of a configuration record as a Markdown table. */
public final class ConfigurationReference {
    private ConfigurationReference() {}

    public static String renderTable(Class<? extends Record> type) {
        StringBuilder table = new StringBuilder("| Key | Default | Meaning |\n| --- | --- | --- |\n");
        appendRows(table, type, "");
        return table.toString();
    }

    private static void appendRows(StringBuilder table, Class<?> section, String prefix) {
        for (RecordComponent component : section.getRecordComponents()) {
            Setting setting = component.getAnnotation(Setting.class);
            Type type = component.getGenericType();
            String key = prefix + ConfigurationReader.getKey(component);
            boolean optional = ConfigurationReader.isNullable(component) || ConfigurationReader.isSection(type);
            if (type instanceof ParameterizedType listType) {
                type = listType.getActualTypeArguments()[0];
                key += "[]";
                optional = true;
            }
            String defaultValue = optional ? "" : "required";
            if (!setting.defaultValue().isEmpty()) {
                defaultValue = "`" + setting.defaultValue() + "`";
            }
            String choices = type instanceof Class<?> raw && raw.isEnum()
                    ? " One of `" + String.join("`, `", ConfigurationReader.listChoices(raw)) + "`."
                    : "";
            table.append("| `" + key + "` | " + defaultValue + " | " + setting.value() + choices + " |\n");
            if (ConfigurationReader.isSection(type)) {
                appendRows(table, (Class<?>) type, key + ".");
            }
        }
    }
}
