package org.mailrewind.model.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;

class MessageGroupsTest {
    private static final List<String> FOLDERS = List.of("INBOX", "Trash", "Work", "Old");

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void countsFollowEveryChangeOfAFamily() {
        Family family = new Family();
        for (int step = 0; step < 2000; step++) {
            Message message = createMessage();
            switch (random.nextInt(8)) {
                case 0 -> family.removeMessage(message.id());
                case 1 -> family.putMessages(List.of(message));
                case 2 -> family.renameFolder("Work", "Old");
                case 3 -> family = family.createCopy();
                default -> family.putMessage(message);
            }
            List<Message> messages = family.listMessages();
            assertThat(family.countKeptMessages())
                    .isEqualTo(messages.stream().filter(Message::isKept).count());
            MessageGroups groups = family.getGroups();
            if (groups == null) {
                assertThat(messages).hasSizeLessThan(Family.MIN_GROUPED_MESSAGE_COUNT);
            } else {
                assertThat(groups.counts)
                        .isEqualTo(messages.stream()
                                .collect(Collectors.toMap(MessageGroups.Key::of, _ -> 1, Integer::sum)));
            }
        }
        assertThat(family.getGroups()).isNotNull();
    }

    private Message createMessage() {
        Message message = new Message(
                MessageId.of(random.nextInt(1, 60), 0),
                new EmailId(random.nextInt(1, 3)),
                FOLDERS.get(random.nextInt(FOLDERS.size())),
                random.nextBoolean() ? Flags.NONE : Flags.of(Flags.DELETED),
                false,
                0);
        return random.nextBoolean() ? message : message.withGuard(Guard.startAt(message, false));
    }
}
