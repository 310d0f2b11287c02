package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.proto.FlagSet;

class FlagsTest {
    @Test
    void ignoresCaseAndKeepsTheFirstSpelling() {
        FlagSet current = Flags.parse(List.of("b", "\\SEEN", "$Junk", "B"));
        FlagSet operand = Flags.parse(List.of("$junk", "\\deleted"));
        assertThat(Flags.toNames(Flags.add(current, operand))).containsExactly("\\Seen", "\\Deleted", "$Junk", "b");
        assertThat(Flags.toNames(Flags.remove(current, operand))).containsExactly("\\Seen", "b");
        assertThat(Flags.areEqual(current, Flags.parse(List.of("$JUNK", "B", "\\Seen"))))
                .isTrue();
        assertThat(Flags.areEqual(current, Flags.parse(List.of("$JUNK", "\\Seen"))))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\\Recent", "\\*", "a b", "a)", "é", "a\r\n"})
    void refusesNamesThatCannotBeStored(String name) {
        assertThatIllegalArgumentException().isThrownBy(() -> Flags.parse(List.of(name)));
    }
}
