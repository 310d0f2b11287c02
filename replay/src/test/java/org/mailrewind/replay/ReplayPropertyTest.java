package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.Message;
import org.mailrewind.model.UndoRules;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.opentest4j.AssertionFailedError;

/** Checks the invariants over random histories. {@code -Dhistories=N -DfirstSeed=N} selects other seeds. */
class ReplayPropertyTest {
    private static final int HISTORY_COUNT = Integer.getInteger("histories", 20_000);
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);

    @Test
    void keepsInvariantsAcrossOverlappingUndos() {
        checkHistories(new UndoRules(), RandomHistory::checkUndoCycles);
    }

    @Test
    void keepsInvariantsWhenFoldersAreMarkedRead() {
        checkHistories(new UndoRules(), RandomHistory::checkUndoCyclesWithConfirmSeen);
    }

    @Test
    void matchesMailboxThatAlwaysHadTheCorrectFilter() {
        checkHistories(new UndoRules(), RandomHistory::checkDeliveriesMatchCorrectFilter);
    }

    @ParameterizedTest
    @ValueSource(longs = {410_354, 608_713, 1_315_889})
    void keepsInvariantsForSeedsThatOnceFailed(long seed) {
        new RandomHistory(seed, new UndoRules()).checkUndoCycles();
    }

    @ParameterizedTest
    @MethodSource("listDisabledRules")
    void failsWithRuleDisabled(UndoRules rules) {
        assertThatThrownBy(() -> checkHistories(rules, RandomHistory::checkUndoCycles))
                .hasCauseInstanceOf(AssertionFailedError.class);
    }

    private static void checkHistories(UndoRules rules, Consumer<RandomHistory> check) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + HISTORY_COUNT; seed++) {
            try {
                check.accept(new RandomHistory(seed, rules));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("reproduce with -Dhistories=1 -DfirstSeed=" + seed + ": " + e.getMessage(), e);
            }
        }
    }

    static List<Named<UndoRules>> listDisabledRules() {
        return List.of(
                named("1: missing target", new UndoRules() {
                    @Override
                    public String resolveTarget(Target target, Verdict verdict, MailboxState state) {
                        return FolderNames.normalize(target.getFolder());
                    }
                }),
                named("1: ordinals", new UndoRules() {
                    @Override
                    public int[] assignOrdinals(List<String> folders, List<String> liveFolders) {
                        return IntStream.range(0, folders.size()).toArray();
                    }
                }),
                named("2: reinstatement", new UndoRules() {
                    @Override
                    public boolean reinstatesMissingMessage() {
                        return false;
                    }
                }),
                named("3: return after flagging", new UndoRules() {
                    @Override
                    public boolean returnsAfterSetFlags(Message message, NamedMessage named, SetFlags setFlags) {
                        return false;
                    }
                }),
                named("4: the user's destination", new UndoRules() {
                    @Override
                    public String chooseMoveDestination(Message message, NamedMessage named, String destination) {
                        return isOutsideObservedFolder(message, named) ? message.folder() : destination;
                    }
                }),
                named("4: return folders", new UndoRules() {
                    @Override
                    public String chooseReturnFolder(
                            Message message, NamedMessage named, String current, String destination) {
                        return null;
                    }
                }),
                named("6: opening after 2 s", new UndoRules() {
                    @Override
                    public boolean confirmsOpening(NamedMessage named, long elapsedMs) {
                        return false;
                    }
                }),
                named("5: return after copying", new UndoRules() {
                    @Override
                    public boolean returnsAfterCopy(Message source, NamedMessage named, String destination) {
                        return false;
                    }
                }),
                named("6: protection", new UndoRules() {
                    @Override
                    public boolean isProtected(Message message, NamedMessage named, long lastUndo) {
                        return false;
                    }
                }),
                named("6: handled messages", new UndoRules() {
                    @Override
                    public boolean isHandled(Message message, NamedMessage named, long lastUndo) {
                        return false;
                    }
                }),
                named("7: expunge", new UndoRules() {
                    @Override
                    public boolean isExpunged(FlagSet flags) {
                        return true;
                    }
                }),
                named("8: orphans", new UndoRules() {
                    @Override
                    public String getOrphanDestination() {
                        return FolderNames.TRASH;
                    }
                }),
                named("9: missing destination", new UndoRules() {
                    @Override
                    public String resolveDestination(String destination, MailboxState state) {
                        return state.hasFolder(destination) ? destination : FolderNames.INBOX;
                    }
                }),
                named("10: purge", new UndoRules() {
                    @Override
                    public boolean isPurged(boolean isDisplaced) {
                        return true;
                    }
                }));
    }
}
