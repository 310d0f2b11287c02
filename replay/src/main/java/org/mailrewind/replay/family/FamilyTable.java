package org.mailrewind.replay.family;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Message;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.ReplaySource;

/** A set of families that are replayed together. It gives each record to those that it concerns, and parses no other record. */
final class FamilyTable {
    /** The families that are not expanded. {@link #findFamily} expands one. */
    final MemoizedFamilies memoized;

    private final ReplayContext context;
    private final Long2ObjectMap<FamilyReplay> familiesByEmail = new Long2ObjectOpenHashMap<>(4, Hash.FAST_LOAD_FACTOR);
    private final List<FamilyRecord> parts = new ArrayList<>(0);
    private final LongConsumer partCreator = this::findPart;
    private final EditionIndex editions = new EditionIndex();

    /** The families that wait for the last slice of the current record. */
    private final Map<FamilyReplay, SlicedCopy> slicedCopies = new LinkedHashMap<>(0);

    /** Includes every family that uses each folder. It is built for the first verb that acts on a whole folder. */
    private @Nullable Map<String, Set<FamilyReplay>> familiesByFolder;

    /** Null if they are not collected. */
    @Nullable
    TouchedMessages touchedMessages;

    private long recordPosition;

    FamilyTable(ReplayContext context) {
        this.context = context;
        memoized = new MemoizedFamilies(context, editions);
    }

    @Nullable
    FamilyReplay findFamily(long emailId) {
        FamilyReplay family = familiesByEmail.get(emailId);
        if (family == null) {
            family = memoized.takeFamily(emailId);
            if (family != null) {
                addEmail(emailId, family);
            }
        }
        return family;
    }

    boolean hasEmail(long emailId) {
        return memoized.hasEmail(emailId) || (!familiesByEmail.isEmpty() && familiesByEmail.containsKey(emailId));
    }

    void expandFamilies() {
        if (!memoized.isEmpty()) {
            Arrays.stream(memoized.listEmailIds()).forEach(this::findFamily);
        }
    }

    LongSet getEmailIds() {
        return familiesByEmail.keySet();
    }

    /** Omits the {@link #memoized} families. */
    List<FamilyReplay> listFamilies() {
        List<FamilyReplay> families = new ArrayList<>(familiesByEmail.size());
        for (Long2ObjectMap.Entry<FamilyReplay> entry : familiesByEmail.long2ObjectEntrySet()) {
            if (entry.getLongKey() == entry.getValue().firstEmailId) {
                families.add(entry.getValue());
            }
        }
        return families;
    }

    void addEmail(long emailId, FamilyReplay family) {
        familiesByEmail.put(emailId, family);
        if (emailId == family.firstEmailId) {
            indexFolders(family);
            indexEdition(family);
            markTouched(family);
        }
    }

    /** The caller removes all emails of a family. */
    void removeEmail(long emailId) {
        FamilyReplay family = familiesByEmail.remove(emailId);
        if (family != null && emailId == family.firstEmailId) {
            markTouched(family);
            family.visitMessages(message -> context.reasons.forgetMessage(message.id()));
            context.messageCount -= family.getMessageCount();
            familiesByFolder = null;
        }
    }

    void replayRecord(RecordOutline outline, ReplaySource source) {
        if (familiesByEmail.isEmpty() && memoized.isEmpty()) {
            return;
        }
        boolean mayDeleteEdition = !editions.isEmpty()
                && outline.isDeletion()
                && outline.testAnyKeptEmail(emailId -> editions.mayHaveEdition(emailId, source));
        if (mayDeleteEdition) {
            expandFamilies();
        } else if (touchedMessages == null && memoized.tryReplayRecord(outline) && familiesByEmail.isEmpty()) {
            return;
        }
        replayForExpandedFamilies(outline, mayDeleteEdition, source);
    }

    private void replayForExpandedFamilies(RecordOutline outline, boolean mayDeleteEdition, ReplaySource source) {
        recordPosition = outline.getPosition();
        outline.visitEmailIds(partCreator);
        if (!outline.isSummarized()) {
            listUnnamedFamilies(outline).forEach(this::getPart);
        }
        if (mayDeleteEdition) {
            addEditionParts(outline, source);
        }
        if (parts.isEmpty() && slicedCopies.isEmpty()) {
            return;
        }
        fillParts(outline);
        long cancellingUndo = context.planner.findCancellingUndo(outline);
        HistoryRecord record = outline.parseRecord();
        boolean hasNextSlice = record.getVerb().getCopy().getHasNextSlice();
        for (FamilyRecord part : parts) {
            part.family.pendingRecord = null;
            if ((hasNextSlice && part.ordinals.size() < part.family.getMessageCount())
                    || (!slicedCopies.isEmpty() && slicedCopies.containsKey(part.family))) {
                slicedCopies.computeIfAbsent(part.family, SlicedCopy::new).addSlice(record.getVerb(), part);
            } else {
                replayPart(record, part, cancellingUndo);
            }
        }
        parts.clear();
        if (!hasNextSlice && !slicedCopies.isEmpty()) {
            HistoryRecord copyOutline = SlicedCopy.createOutline(record);
            slicedCopies
                    .values()
                    .forEach(copy -> replayPart(copy.createRecord(copyOutline), copy.part, cancellingUndo));
            slicedCopies.clear();
        }
    }

    private void replayPart(HistoryRecord record, FamilyRecord part, long cancellingUndo) {
        if (record.getPosition() >= part.family.startPosition) {
            if (part.family.tryReplayLocally(record, part, cancellingUndo, context)) {
                markTouched(part.images);
                return;
            }
            TouchedMessages touched = touchedMessages;
            if (touched != null) {
                touched.prepareRecord(part.family, context);
            }
            context.touchedMessages = touched;
            part.family.replayRecord(record, part, cancellingUndo, context);
            context.touchedMessages = null;
            if (touched != null) {
                touched.finishRecord(part.family, part.images);
            }
        }
        indexFolders(part.family);
        indexEdition(part.family);
    }

    /** Must follow a change of the plan's folders, which rule 11 reads at the cutover. */
    void discardCachedResults() {
        for (FamilyReplay family : listFamilies()) {
            if (family.discardCachedResult()) {
                markTouched(family);
            }
        }
    }

    /** Returns the email that the record creates on any timeline, or zero. */
    static long findCreatedEmailId(HistoryRecord record) {
        Verb verb = record.getVerb();
        if (verb.hasDeliver()) {
            return Verbs.getEmailId(record.getPosition(), verb.getDeliver()).value();
        }
        return verb.hasAppend() || verb.hasFollowUp() || verb.getCutover().getHasNotice() ? record.getPosition() : 0;
    }

    private Collection<FamilyReplay> listUnnamedFamilies(RecordOutline outline) {
        return switch (outline.getAction()) {
            case CUTOVER -> listFamilies();
            case RENAME_FOLDER, CONFIRM_SEEN -> takeFolderUsers(outline.readActionFolder());
            case DELETE_FOLDER ->
                outline.parseRecord().getVerb().getDeleteFolder().getPartial()
                        ? List.of()
                        : takeFolderUsers(outline.readActionFolder());
            default -> List.of();
        };
    }

    /** Rule 10: gives the deletion to the editions of each kept message that it names. */
    private void addEditionParts(RecordOutline deletion, ReplaySource source) {
        LongSet namedIds = new LongOpenHashSet();
        deletion.parseRecord().getVerb().getMessagesList().forEach(named -> namedIds.add(named.getMessageId()));
        for (MessageImages images : deletion.parseImages()) {
            if (namedIds.contains(images.getMessageId())
                    && Message.fromImage(images.getMessageId(), images.getEmailId(), images.getBefore())
                            .isKept()) {
                FamilyReplay deleted = familiesByEmail.get(images.getEmailId());
                editions.takeEditions(images.getEmailId(), source, emailId -> addEditionPart(emailId, deleted));
            }
        }
    }

    /** Returns whether the email leaves the index. {@link #replayRecord} adds its family again if it is still unprotected. */
    private boolean addEditionPart(long emailId, @Nullable FamilyReplay deleted) {
        FamilyReplay family = familiesByEmail.get(emailId);
        if (family == null) {
            return true;
        }
        if (family.equals(deleted)) {
            return false;
        }
        family.editionIndex = null;
        getPart(family).deletesEdition = family.findUnprotectedMessage() != null;
        return true;
    }

    private void indexEdition(FamilyReplay family) {
        Message unprotected = editions.equals(family.editionIndex) ? null : family.findUnprotectedMessage();
        if (unprotected != null) {
            family.editionIndex = editions;
            editions.addEmail(unprotected.emailId().value());
        }
    }

    private void fillParts(RecordOutline outline) {
        for (MessageImages images : outline.parseImages()) {
            FamilyRecord part = findPart(images.getEmailId());
            if (part != null) {
                part.images.add(images);
            }
        }
        Verb verb = outline.parseRecord().getVerb();
        for (int ordinal = 0; ordinal < verb.getMessagesCount(); ordinal++) {
            FamilyRecord part = findPart(verb.getMessages(ordinal).getEmailId());
            if (part != null) {
                part.ordinals.add(ordinal);
            }
        }
        FamilyRecord creating = findPart(findCreatedEmailId(outline.parseRecord()));
        if (creating != null) {
            creating.createsEmail = true;
            creating.placements =
                    verb.hasDeliver() ? context.planner.findPlacements(outline.readDelivery()) : List.of();
        }
    }

    private @Nullable FamilyRecord findPart(long emailId) {
        FamilyReplay family = memoized.hasReplayed(emailId, recordPosition) ? null : findFamily(emailId);
        return family == null ? null : getPart(family);
    }

    private FamilyRecord getPart(FamilyReplay family) {
        if (family.pendingRecord == null) {
            family.pendingRecord = new FamilyRecord(family);
            parts.add(family.pendingRecord);
        }
        return family.pendingRecord;
    }

    /** Removes the folder's families from the index. {@link #replayRecord} adds those again that still use it. */
    private Collection<FamilyReplay> takeFolderUsers(String folder) {
        Arrays.stream(memoized.listFolderUsers(folder)).forEach(this::findFamily);
        if (familiesByFolder == null) {
            familiesByFolder = new HashMap<>();
            listFamilies().forEach(this::indexFolders);
        }
        return Objects.requireNonNullElse(familiesByFolder.remove(folder), Set.of());
    }

    private void indexFolders(FamilyReplay family) {
        Map<String, Set<FamilyReplay>> index = familiesByFolder;
        if (index != null) {
            family.visitFolders(
                    folder -> index.computeIfAbsent(folder, _ -> Collections.newSetFromMap(new IdentityHashMap<>(1)))
                            .add(family));
        }
    }

    private void markTouched(List<MessageImages> changed) {
        if (touchedMessages != null) {
            touchedMessages.addImages(changed);
        }
    }

    private void markTouched(FamilyReplay family) {
        if (touchedMessages != null) {
            touchedMessages.addFamily(family);
        }
    }
}
