package org.mailrewind.coordinator.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.SetNotice;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.WordingLayers;
import org.mailrewind.model.proto.DomainWording;
import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.model.proto.RepairKind;

/** Keeps the operators' wording for notices. */
public final class NoticeCommands {
    /** Every COMMIT directive carries the settings, and every shard keeps them for each undo. */
    static final int MAX_SETTINGS_BYTES = 256 * 1024;

    private NoticeCommands() {}

    /** Returns all wordings that apply to the notices of {@code undo}. */
    public static NoticeSettings getSettings(CoordinatorStateOrBuilder state, Undo undo) {
        return state.getNoticeSettings().toBuilder()
                .setUndo(undo.getNotice().toBuilder()
                        .setRepairKind(classifyRepair(state, undo.getRepair()))
                        .setMentionsOfflineChanges(States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_4)))
                .build();
    }

    /** Returns the undos whose wording can still change. */
    public static List<Undo> listRevisableUndos(CoordinatorStateOrBuilder state) {
        return States.listOpenUndos(state).stream()
                .filter(undo -> UndoTransitions.isRevisable(undo.getState()))
                .toList();
    }

    static NoticeWording applyChange(NoticeWording current, SetNotice change) {
        return change.getReplaces() ? change.getWording() : WordingLayers.merge(current, change.getWording());
    }

    /** Changes the wording of the cluster or of one domain. */
    static void set(CoordinatorState.Builder state, SetNotice change) {
        NoticeSettings.Builder settings = state.getNoticeSettingsBuilder();
        if (change.getDomainSpellingsCount() == 0) {
            settings.setCluster(applyChange(settings.getCluster(), change));
        } else {
            Map<String, DomainWording> domains = new TreeMap<>();
            settings.getDomainsList().forEach(domain -> domains.put(domain.getSpellings(0), domain));
            DomainWording current = Objects.requireNonNullElse(
                    domains.remove(change.getDomainSpellings(0)), DomainWording.getDefaultInstance());
            NoticeWording wording = applyChange(current.getWording(), change);
            if (wording.getSerializedSize() > 0) {
                domains.put(
                        change.getDomainSpellings(0),
                        DomainWording.newBuilder()
                                .addAllSpellings(change.getDomainSpellingsList())
                                .setWording(wording)
                                .build());
            }
            settings.clearDomains().addAllDomains(domains.values());
        }
        if (settings.build().getSerializedSize() > MAX_SETTINGS_BYTES) {
            throw Refusals.createInvalidArgument("the notice wordings of the cluster and all domains must not exceed "
                    + MAX_SETTINGS_BYTES + " bytes; set what the domains share once, without a domain");
        }
    }

    private static RepairKind classifyRepair(CoordinatorStateOrBuilder state, Repair repair) {
        List<RepairKind> kinds = new ArrayList<>();
        if (repair.hasFilterSource() || repair.hasRescan()) {
            kinds.add(RepairKind.REPAIR_KIND_FILTER);
        }
        if (repair.getCancelledClientsCount() > 0) {
            kinds.add(RepairKind.REPAIR_KIND_CANCELLED_CLIENT);
        }
        if (repair.getCancelledOperationsCount() > 0) {
            // The wording of a cancelled operation says that deleted mail is back.
            boolean removesMail = repair.getCancelledOperationsList().stream()
                    .flatMap(id -> States.findOperation(state, id).stream())
                    .anyMatch(Operations::addsMail);
            kinds.add(removesMail ? RepairKind.REPAIR_KIND_GENERAL : RepairKind.REPAIR_KIND_CANCELLED_OPERATION);
        }
        return kinds.size() == 1 && repair.getRevertedUndosCount() == 0
                ? kinds.getFirst()
                : RepairKind.REPAIR_KIND_GENERAL;
    }
}
