package org.mailrewind.model.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;

class FamilyTest {
    private static final List<String> FOLDERS = List.of("INBOX", "Work", "Trash");

    @Test
    void singlePassOperationsEqualOneLookupPerMessage() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 2_000; iteration++) {
            Family family = createRandomFamily(random);
            Family other = createRandomFamily(random);
            List<Message> messages = family.listMessages();

            assertThat(family.listKeptUnlike(other))
                    .isEqualTo(messages.stream()
                            .filter(message ->
                                    message.isKept() && !message.folder().equals(other.findKeptFolder(message.id())))
                            .toList());
            assertThat(family.hasMessageMissingFrom(other))
                    .isEqualTo(messages.stream().anyMatch(message -> !other.hasMessage(message.id())));

            Family expected = other.createCopy();
            messages.forEach(expected::putMessage);
            other.putMessages(messages);
            assertThat(other.listMessages()).isEqualTo(expected.listMessages());
        }
    }

    private static Family createRandomFamily(Random random) {
        List<Message> messages = new ArrayList<>();
        for (int ordinal = 0; ordinal < 6; ordinal++) {
            if (random.nextBoolean()) {
                String folder = FOLDERS.get(random.nextInt(FOLDERS.size()));
                int flags = random.nextInt(4) == 0 ? Flags.DELETED : 0;
                messages.add(new Message(MessageId.of(1, ordinal), new EmailId(1), folder, Flags.of(flags), false, 0));
            }
        }
        return new Family(messages);
    }
}
