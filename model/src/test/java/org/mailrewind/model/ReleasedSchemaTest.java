package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class ReleasedSchemaTest {
    /** Without its column, the fields of the previous release would be removed from writes during an upgrade. */
    @Test
    void everyLevelBelowTheLatestHasAColumn() throws IOException {
        Properties table = new Properties();
        try (InputStream input = ReleasedSchema.class.getResourceAsStream("released-schema.properties")) {
            table.load(input);
        }

        assertThat(table.stringPropertyNames())
                .isNotEmpty()
                .allSatisfy(typeName -> assertThat(table.getProperty(typeName).split("\\|", -1))
                        .as(typeName)
                        .hasSize(FeatureLevel.LATEST.getNumber() - 1));
    }
}
