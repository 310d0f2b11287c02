package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.IntStream;
import org.mailrewind.admin.http.Json;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.MessageTrace;
import org.mailrewind.client.proto.TimelineFolder;
import org.mailrewind.client.proto.TimelineMessage;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.Target;

/** The JSON forms of what shards return about mailboxes and deliveries. */
final class MailJson {
    private MailJson() {}

    static ObjectNode describeAccount(Account account, int shard) {
        return Json.createObject()
                .put("address", account.getAddress())
                .put("alias_of", Json.toNullIfEmpty(account.getAliasOf()))
                .put("deleted", account.getDeleted())
                .put("quota_bytes", account.getQuotaBytes())
                .put("used_bytes", account.getUsedBytes())
                .put("message_count", account.getMessageCount())
                .put("shard", shard);
    }

    static ObjectNode describeFolder(FolderStatus folder) {
        return Json.createObject()
                .put("id", folder.getId())
                .put("name", folder.getName())
                .put("uid_validity", Integer.toUnsignedLong(folder.getUidValidity()))
                .put("uid_next", Integer.toUnsignedLong(folder.getUidNext()))
                .put("message_count", folder.getMessageCount())
                .put("highest_modseq", folder.getHighestModseq())
                .put("unseen_count", folder.getUnseenCount())
                .put("size_bytes", folder.getSizeBytes());
    }

    static ObjectNode describeMessage(MessageInfo message) {
        return Json.createObject()
                .put("uid", Integer.toUnsignedLong(message.getUid()))
                .put("email_id", formatEmailId(message.getEmailId(), message.getEmailIdSalt()))
                .put("internal_date", Names.formatTime(message.getInternalDateMs()))
                .put("zone_minutes", message.getZoneMinutes())
                .put("modseq", message.getModseq())
                .put("size_bytes", message.getSizeBytes())
                .set("flags", Json.toArray(Flags.toNames(message.getFlags())));
    }

    static ObjectNode describeEmail(MessageInfo message) {
        return Json.createObject()
                .put("email_id", formatEmailId(message.getEmailId(), message.getEmailIdSalt()))
                .put("content", message.getContent().toByteArray());
    }

    static ObjectNode describeVerb(HistoryEntry entry) {
        return Json.createObject()
                .put("position", entry.getPosition())
                .put("time", Names.formatTime(entry.getTimeMs()))
                .put("verb", entry.getVerb())
                .put("client_address", Json.toNullIfEmpty(entry.getClientAddress()))
                .put("operation_id", entry.getOperationId() == 0 ? null : Names.formatOperation(entry.getOperationId()))
                .put("description", entry.getDescription())
                .set("email_ids", Json.toArray(formatEmailIds(entry)));
    }

    static ObjectNode describeTrace(MessageTrace trace) {
        ObjectNode json = Json.createObject()
                .put("mailbox", trace.getKey().getAddress())
                .put("email_id", formatEmailId(trace.getEmailId(), trace.getEmailIdSalt()))
                .put("time", Names.formatTime(trace.getKey().getTimeMs()))
                .put("sender", trace.getEnvelope().getSender())
                .put("from", trace.getFrom())
                .put("recipient", trace.getEnvelope().getRecipient())
                .put("message_id", trace.getMessageId())
                .put("subject", trace.getSubject())
                .put("filter_version", trace.getFilterVersion())
                .put("duplicate", trace.getDuplicate())
                .put("events_omitted", trace.getOmittedEventCount());
        json.set("verdict", Json.toArray(trace.getVerdict().getTargetsList(), MailJson::describeTarget));
        json.set(
                "site_verdict",
                trace.hasSiteVerdict()
                        ? Json.toArray(trace.getSiteVerdict().getTargetsList(), MailJson::describeTarget)
                        : null);
        json.put("user_filter", Json.toNullIfEmpty(trace.getUserFilter()));
        json.set("folders", Json.toArray(trace.getFoldersList()));
        return json.set("events", Json.toArray(trace.getEventsList(), MailJson::describeVerb));
    }

    static ObjectNode describeVerdictChange(VerdictChange change) {
        ObjectNode json = Json.createObject()
                .put("old_folder", Json.toNullIfEmpty(change.getOldFolder()))
                .put("new_folder", Json.toNullIfEmpty(change.getNewFolder()))
                .put("count", change.getCount());
        return change.getPartlyChangedCount() == 0 ? json : json.put("partly_changed", change.getPartlyChangedCount());
    }

    static ObjectNode describeTimelineFolder(TimelineFolder folder) {
        return Json.createObject()
                .put("name", folder.getName())
                .put("message_count", folder.getMessageCount())
                .set("messages", Json.toArray(folder.getMessagesList(), MailJson::describeTimelineMessage));
    }

    private static ObjectNode describeTimelineMessage(TimelineMessage message) {
        return Json.createObject()
                .put("email_id", formatEmailId(message.getEmailId(), message.getEmailIdSalt()))
                .put("subject", message.getSubject())
                .set("flags", Json.toArray(message.getFlagsList()));
    }

    private static ObjectNode describeTarget(Target target) {
        return Json.createObject()
                .put("folder", target.getFolder())
                .set("flags", Json.toArray(Flags.toNames(target.getFlags())));
    }

    private static List<String> formatEmailIds(HistoryEntry entry) {
        return IntStream.range(0, entry.getEmailIdsCount())
                .mapToObj(index -> formatEmailId(
                        entry.getEmailIds(index),
                        index < entry.getEmailIdSaltsCount() ? entry.getEmailIdSalts(index) : 0))
                .toList();
    }

    static String formatEmailId(long value, int salt) {
        return new EmailId(value).formatWithSalt(salt);
    }
}
