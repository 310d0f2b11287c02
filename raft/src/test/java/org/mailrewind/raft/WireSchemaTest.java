package org.mailrewind.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WireSchemaTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "empty, '',",
        "string that looks like an unknown field, 1a027801,",
        "empty nested message, 3200,",
        "unknown field, 7801, field 15 of google.protobuf.Value",
        "unknown field after a nested message, 32020a007801, field 15 of google.protobuf.Value",
        "unknown nested field, 32027801, field 15 of google.protobuf.ListValue",
        "other wire type, 1801, field 3 of google.protobuf.Value",
        "unknown enum value in a second element, 32080a0208000a020807, value 7 of google.protobuf.NullValue",
        "unknown enum value in a map, 2a060a0412020807, value 7 of google.protobuf.NullValue"
    })
    void findsUnknownPartAtAnyDepth(String description, String hex, String expected) {
        assertThat(WireSchema.findUnknownPart(Value.getDescriptor(), ByteString.fromHex(hex)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"9a01020102,", "9a01020163, value 99 of google.protobuf.FieldOptions.OptionTargetType"})
    void checksEachValueOfPackedEnum(String hex, String expected) {
        assertThat(WireSchema.findUnknownPart(FieldOptions.getDescriptor(), ByteString.fromHex(hex)))
                .isEqualTo(expected);
    }
}
