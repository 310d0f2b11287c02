package org.mailrewind.replay;

import java.util.Arrays;
import java.util.List;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Append;
import org.mailrewind.model.proto.ConfirmSeen;
import org.mailrewind.model.proto.Copy;
import org.mailrewind.model.proto.CreateFolder;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.DeleteMailbox;
import org.mailrewind.model.proto.Expunge;
import org.mailrewind.model.proto.Fetch;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.Move;
import org.mailrewind.model.proto.Purge;
import org.mailrewind.model.proto.RenameFolder;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Subscribe;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/** Short constructors for verbs, without their named messages. */
final class TestVerbs {
    private TestVerbs() {}

    /** Each target is a folder followed by flags or {@code :create}, separated by spaces. None means discard. */
    static Verdict parseVerdict(String... targets) {
        Verdict.Builder verdict = Verdict.newBuilder();
        for (String target : targets) {
            List<String> words = Arrays.asList(target.split(" ", -1));
            List<String> flags = words.stream()
                    .skip(1)
                    .filter(word -> !word.equals(":create"))
                    .toList();
            verdict.addTargets(Target.newBuilder()
                    .setFolder(words.getFirst())
                    .setCreate(words.contains(":create"))
                    .setFlags(Flags.parse(flags)));
        }
        return verdict.build();
    }

    static Verb.Builder append(String folder, String... flags) {
        return Verb.newBuilder().setAppend(Append.newBuilder().setFolder(folder).setFlags(Flags.parse(List.of(flags))));
    }

    static Verb.Builder fetchMetadata() {
        return Verb.newBuilder().setFetch(Fetch.newBuilder().setLevel(ShownLevel.SHOWN_LEVEL_METADATA));
    }

    static Verb.Builder fetchBody() {
        return Verb.newBuilder().setFetch(Fetch.newBuilder().setLevel(ShownLevel.SHOWN_LEVEL_BODY));
    }

    static Verb.Builder addFlags(String... flags) {
        return setFlags(FlagOperation.FLAG_OPERATION_ADD, flags);
    }

    /** Adds \Seen in a session that has just fetched the message's body. */
    static Verb.Builder markRead() {
        Verb.Builder verb = addFlags("\\Seen");
        verb.getSetFlagsBuilder().setBodyFetched(true);
        return verb;
    }

    static Verb.Builder setFlags(FlagOperation operation, String... flags) {
        return Verb.newBuilder()
                .setSetFlags(SetFlags.newBuilder().setOperation(operation).setFlags(Flags.parse(List.of(flags))));
    }

    static Verb.Builder confirmSeen(String folder, MessageId... excludedIds) {
        ConfirmSeen.Builder confirmSeen = ConfirmSeen.newBuilder().setFolder(folder);
        for (MessageId id : excludedIds) {
            confirmSeen.addExcludedMessageIds(id.value());
        }
        return Verb.newBuilder().setConfirmSeen(confirmSeen);
    }

    static Verb.Builder copyTo(String destination) {
        return Verb.newBuilder().setCopy(Copy.newBuilder().setDestination(destination));
    }

    static Verb.Builder moveTo(String destination) {
        return Verb.newBuilder().setMove(Move.newBuilder().setDestination(destination));
    }

    static Verb.Builder expunge() {
        return Verb.newBuilder().setExpunge(Expunge.getDefaultInstance());
    }

    static Verb.Builder purge() {
        return Verb.newBuilder().setPurge(Purge.getDefaultInstance());
    }

    static Verb.Builder createFolder(String name) {
        return Verb.newBuilder().setCreateFolder(CreateFolder.newBuilder().setName(name));
    }

    static Verb.Builder renameFolder(String source, String destination) {
        return Verb.newBuilder()
                .setRenameFolder(RenameFolder.newBuilder().setSource(source).setDestination(destination));
    }

    static Verb.Builder deleteFolder(String name, boolean isPartial) {
        return Verb.newBuilder()
                .setDeleteFolder(DeleteFolder.newBuilder().setName(name).setPartial(isPartial));
    }

    static Verb.Builder subscribe(String name, boolean isSubscribed) {
        return Verb.newBuilder()
                .setSubscribe(Subscribe.newBuilder().setName(name).setSubscribed(isSubscribed));
    }

    static Verb.Builder deleteMailbox() {
        return Verb.newBuilder().setDeleteMailbox(DeleteMailbox.getDefaultInstance());
    }
}
