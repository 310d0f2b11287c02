package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.UnchangedDelivery;
import org.mailrewind.client.proto.UnchangedTotal;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.model.NoChangeReason;

/** The part of an undo's report that accounts for the changed verdicts which cause no change. */
final class UnchangedVerdicts {
    private static final List<String> REASONS =
            Arrays.stream(NoChangeReason.values()).map(NoChangeReason::getName).toList();

    private UnchangedVerdicts() {}

    /** A page is one call to one shard, which bounds the replay behind it, so any page may be empty. */
    static ObjectNode listPage(Backend backend, Request request, Undo undo) {
        String reason = request.findParameter("reason").orElse("");
        if (!reason.isEmpty() && !REASONS.contains(reason)) {
            throw ApiException.invalid("the reason '" + reason + "' is not one of " + String.join(", ", REASONS));
        }
        ObjectNode result = Json.createObject().putNull("next_page");
        ArrayNode emails = result.putArray("unchanged");
        PageToken page = PageToken.readFrom(request);
        while (page.shard() < backend.getShardCount()
                && !UndoDirectives.includesShard(undo, page.shard(), backend.getShardCount())) {
            page = new PageToken(page.shard() + 1, page.shardPage());
        }
        if (page.shard() < backend.getShardCount()) {
            UndoRoutes.checkShardReplayed(undo, page.shard());
            ControlResponse response = backend.callShard(
                    page.shard(),
                    ControlRequest.newBuilder()
                            .setInspectUndo(InspectUndo.newBuilder()
                                    .setUndo(undo.getId())
                                    .setUnchangedReason(reason))
                            .setPage(page.shardPage()));
            response.getUndoMailbox().getUnchangedList().forEach(email -> emails.add(describeEmail(email)));
            page = new PageToken(page.shard() + (response.getNextPage().isEmpty() ? 1 : 0), response.getNextPage());
        }
        return result.put("next_page", page.shard() < backend.getShardCount() ? page.format() : null);
    }

    static ObjectNode describeTotal(UnchangedTotal total) {
        return MailJson.describeVerdictChange(total.getVerdicts()).put("reason", total.getReason());
    }

    static ObjectNode describeEmail(UnchangedDelivery email) {
        return Json.createObject()
                .put("mailbox", email.getAddress())
                .put("email_id", MailJson.formatEmailId(email.getEmailId(), email.getEmailIdSalt()))
                .put("subject", email.getSubject())
                .put("old_folder", Json.toNullIfEmpty(email.getOldFolder()))
                .put("new_folder", Json.toNullIfEmpty(email.getNewFolder()))
                .put("reason", email.getReason())
                .put("detail", Json.toNullIfEmpty(email.getDetail()))
                .set("folders", Json.toArray(email.getFoldersList()));
    }
}
