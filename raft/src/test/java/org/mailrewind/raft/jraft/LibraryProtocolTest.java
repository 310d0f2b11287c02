package org.mailrewind.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LibraryProtocolTest {
    static Stream<Parser<?>> listLibraryParsers() {
        LibrarySetup.initialize();
        return Stream.of(
                        LibraryProtocol.APPEND_ENTRIES,
                        LibraryProtocol.REQUEST_VOTE,
                        LibraryProtocol.TIMEOUT_NOW,
                        LibraryProtocol.INSTALL_CHECKPOINT,
                        LibraryProtocol.GET_FILE)
                .flatMap(method -> Stream.of(method.requestParser(), method.responseParser()));
    }

    @ParameterizedTest
    @MethodSource("listLibraryParsers")
    void repetitionOfASingularMessageIsRefused(Parser<? extends Message> parser) throws InvalidProtocolBufferException {
        for (FieldDescriptor field :
                parser.parsePartialFrom(ByteString.EMPTY).getDescriptorForType().getFields()) {
            if (isMessage(field)) {
                assertThat(field.getMessageType().getFields()).noneMatch(LibraryProtocolTest::isMessage);
            }
            if (isMessage(field) && !field.isRepeated()) {
                UnknownFieldSet.Field values = UnknownFieldSet.Field.newBuilder()
                        .addLengthDelimited(ByteString.EMPTY)
                        .addLengthDelimited(ByteString.EMPTY)
                        .build();
                byte[] payload = UnknownFieldSet.newBuilder()
                        .addField(field.getNumber(), values)
                        .build()
                        .toByteArray();
                assertThatThrownBy(() -> parser.parseFrom(ByteBuffer.wrap(payload)))
                        .hasMessageContaining("occurs 2 times");
            }
        }
    }

    private static boolean isMessage(FieldDescriptor field) {
        return field.getType() == FieldDescriptor.Type.MESSAGE;
    }
}
