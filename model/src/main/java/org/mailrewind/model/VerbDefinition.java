package org.mailrewind.model;

import static org.mailrewind.model.VerbInput.DESTINATION_FOLDERS;
import static org.mailrewind.model.VerbInput.DISCARD_MARK;
import static org.mailrewind.model.VerbInput.OWN_MESSAGES;
import static org.mailrewind.model.VerbInput.SURPLUS_MESSAGES;
import static org.mailrewind.model.VerbInput.TARGET_FOLDERS;
import static org.mailrewind.model.VerbInput.WHOLE_MAILBOX;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.mailrewind.model.proto.Verb;

/**
 * Pairs each verb's effect with the state that the effect reads. Replay may skip a verb only if all of these inputs
 * are equal on both timelines. {@code ReplayPropertyTest} fails if an effect reads state that is not declared here.
 */
public final class VerbDefinition {
    private static final Map<Verb.ActionCase, VerbDefinition> BY_ACTION = new EnumMap<>(Verb.ActionCase.class);

    static {
        for (Verb.ActionCase action : Verb.ActionCase.values()) {
            BY_ACTION.put(action, define(action));
        }
    }

    final BiConsumer<VerbApplier, Verb> effect;
    private final List<VerbInput> inputs;

    private VerbDefinition(BiConsumer<VerbApplier, Verb> effect, VerbInput... inputs) {
        this.effect = effect;
        this.inputs = List.of(inputs);
    }

    private static VerbDefinition define(Verb.ActionCase action) {
        return switch (action) {
            case DELIVER ->
                new VerbDefinition(
                        VerbApplier::deliverAsRecorded,
                        OWN_MESSAGES,
                        DESTINATION_FOLDERS,
                        SURPLUS_MESSAGES,
                        TARGET_FOLDERS,
                        DISCARD_MARK);
            case APPEND -> new VerbDefinition(VerbApplier::append, OWN_MESSAGES, DESTINATION_FOLDERS, SURPLUS_MESSAGES);
            case FETCH -> new VerbDefinition(VerbApplier::fetch, OWN_MESSAGES, DESTINATION_FOLDERS);
            case SET_FLAGS ->
                new VerbDefinition(VerbApplier::setFlags, OWN_MESSAGES, DESTINATION_FOLDERS, SURPLUS_MESSAGES);
            case CONFIRM_SEEN -> new VerbDefinition(VerbApplier::confirmSeen, WHOLE_MAILBOX);
            case COPY -> new VerbDefinition(VerbApplier::copy, OWN_MESSAGES, DESTINATION_FOLDERS, SURPLUS_MESSAGES);
            case MOVE -> new VerbDefinition(VerbApplier::move, OWN_MESSAGES, DESTINATION_FOLDERS, SURPLUS_MESSAGES);
            case EXPUNGE ->
                new VerbDefinition(VerbApplier::expunge, OWN_MESSAGES, DESTINATION_FOLDERS, SURPLUS_MESSAGES);
            case PURGE -> new VerbDefinition(VerbApplier::purge, OWN_MESSAGES, DESTINATION_FOLDERS, SURPLUS_MESSAGES);
            case CREATE_FOLDER -> new VerbDefinition(VerbApplier::createFolder, WHOLE_MAILBOX);
            case RENAME_FOLDER -> new VerbDefinition(VerbApplier::renameFolder, WHOLE_MAILBOX);
            case DELETE_FOLDER -> new VerbDefinition(VerbApplier::deleteFolder, WHOLE_MAILBOX);
            case SUBSCRIBE -> new VerbDefinition(VerbApplier::subscribe, WHOLE_MAILBOX);
            case DELETE_MAILBOX -> new VerbDefinition((applier, _) -> applier.deleteMailbox(), WHOLE_MAILBOX);
            case CUTOVER -> new VerbDefinition(VerbApplier::cutOver, WHOLE_MAILBOX);
            case FOLLOW_UP -> new VerbDefinition(VerbApplier::followUp, WHOLE_MAILBOX);
            case ACTION_NOT_SET ->
                new VerbDefinition(
                        (_, verb) -> {
                            throw new IllegalArgumentException("a verb has no known action: " + verb);
                        },
                        WHOLE_MAILBOX);
        };
    }

    public static VerbDefinition of(Verb.ActionCase action) {
        return Objects.requireNonNull(BY_ACTION.get(action));
    }

    public List<VerbInput> getInputs() {
        return inputs;
    }
}
