package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.proto.FollowUp;
import org.mailrewind.model.proto.GuardImage;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Move;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;

final class RecordOutlineTest {
    /** The first two share a cache slot. The next two have equal lengths in characters and in bytes respectively. */
    private static final List<String> FOLDERS = List.of("Junk", "Bank", "Ã©", "é", "受信箱", "a/".repeat(200), "Junk");

    private final RecordOutline outline = new RecordOutline();

    @Test
    void readsEveryMessageAndFolder() {
        HistoryRecord record = createMove();
        read(record);

        assertThat(outline.getPosition()).isEqualTo(record.getPosition());
        assertThat(outline.getOperationId()).isEqualTo(-1);
        assertThat(outline.getClientAddress()).isEqualTo(record.getClientAddress());
        assertThat(outline.getAction()).isEqualTo(Verb.ActionCase.MOVE);
        assertThat(outline.hasFamilyId()).isTrue();
        assertThat(outline.hasLayoutEvents()).isTrue();
        assertThat(outline.readActionFolder()).isEqualTo("Work");
        assertThat(listEmailIds())
                .isEqualTo(record.getImagesList().stream()
                        .map(MessageImages::getEmailId)
                        .toList());
        List<String> folders = new ArrayList<>();
        assertThat(outline.testAllFolders(folders::add)).isTrue();
        assertThat(folders).hasSize(20).startsWith(FOLDERS.toArray(String[]::new));
        assertThat(outline.parseRecord()).isEqualTo(record);
    }

    @Test
    void keepsNothingOfThePreviousRecord() {
        read(createMove());
        read(HistoryRecord.newBuilder()
                .setPosition(7)
                .setVerb(Verb.newBuilder().setFollowUp(FollowUp.getDefaultInstance()))
                .build());

        assertThat(outline.getAction()).isEqualTo(Verb.ActionCase.FOLLOW_UP);
        assertThat(outline.getOperationId()).isZero();
        assertThat(outline.getClientAddress()).isEmpty();
        assertThat(outline.hasFamilyId()).isFalse();
        assertThat(outline.hasLayoutEvents()).isFalse();
        assertThat(listEmailIds()).isEmpty();
        assertThat(outline.testAllFolders(_ -> false)).isTrue();
    }

    @Test
    void rejectsAFieldThatExceedsTheRecord() {
        byte[] bytes = createMove().toByteArray();

        assertThatThrownBy(() -> outline.read(bytes, 0, 12)).hasMessageContaining("is malformed");
    }

    private List<Long> listEmailIds() {
        List<Long> emailIds = new ArrayList<>();
        outline.visitEmailIds(emailIds::add);
        return emailIds;
    }

    private void read(HistoryRecord record) {
        byte[] bytes = ByteString.copyFromUtf8("prefix")
                .concat(record.toByteString())
                .concat(ByteString.copyFromUtf8("suffix"))
                .toByteArray();
        outline.read(bytes, 6, bytes.length - 6);
    }

    private static HistoryRecord createMove() {
        HistoryRecord.Builder record = HistoryRecord.newBuilder()
                .setPosition(1L << 39)
                .setOperationId(-1)
                .setLastUndo(1)
                .setClientAddress(ByteString.copyFrom(new byte[] {10, 0, 0, 1}))
                .setVerb(Verb.newBuilder()
                        .addMessages(NamedMessage.newBuilder().setSkipped(true))
                        .addMessages(NamedMessage.newBuilder().setMessageId(1))
                        .setMove(Move.newBuilder().setDestination("Work")))
                .addLayoutEvents(LayoutEvent.getDefaultInstance());
        for (int index = 0; index < 20; index += 2) {
            record.addImages(MessageImages.newBuilder()
                    .setEmailId(Long.MAX_VALUE - index)
                    .setBefore(MessageImage.newBuilder()
                            .setFolder(FOLDERS.get(index % FOLDERS.size()))
                            .setClientObserved(true)
                            .setGuard(GuardImage.newBuilder().setHome("Home").setFamilyId(index == 18 ? 5 : 0)))
                    .setAfter(MessageImage.newBuilder().setFolder(FOLDERS.get((index + 1) % FOLDERS.size()))));
        }
        return record.build();
    }
}
