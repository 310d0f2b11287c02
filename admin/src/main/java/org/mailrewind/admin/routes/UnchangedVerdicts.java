package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.UnchangedDelivery;
import org.mailrewind.client.proto.UnchangedTotal;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.model.NoChangeReason;

/** The part of an undo's report that accounts for the changed verdicts which cause no change. */
final class UnchangedVerdicts {
    private static final List<String> REASONS =
            Arrays.stream(NoChangeReason.values()).map(NoChangeReason::getName).toList();

    private static final String PAGE_SEPARATOR = "~";
    private static final Pattern CURSOR_FORMAT = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})~(.+)");

    /** A listing's page token. It binds a listing to one repair, and has the position of each unfinished shard. */
    record Cursor(long undoId, long repairRevision, List<PageToken> pages) {
        static Optional<Cursor> readFrom(Request request) {
            return request.findParameter("page").map(Cursor::parse);
        }

        static Cursor parse(String text) {
            Matcher matcher = CURSOR_FORMAT.matcher(text);
            if (!matcher.matches()) {
                throw ApiException.invalid("the query parameter 'page' must be the next_page of an earlier response");
            }
            return new Cursor(
                    Long.parseLong(matcher.group(1)),
                    Long.parseLong(matcher.group(2)),
                    Stream.of(matcher.group(3).split(PAGE_SEPARATOR, -1))
                            .map(PageToken::parse)
                            .toList());
        }

        String format() {
            return pages.stream()
                    .map(PageToken::format)
                    .collect(Collectors.joining(PAGE_SEPARATOR, undoId + "-" + repairRevision + PAGE_SEPARATOR, ""));
        }

        void checkSameRepair(Undo undo) {
            if (undo.getId() != undoId || undo.getRepairRevision() != repairRevision) {
                throw new ApiException(
                        ApiException.Code.CONFLICT,
                        "the listing began with revision " + repairRevision + " of undo " + Names.formatUndo(undoId)
                                + ", but the request selects revision " + undo.getRepairRevision() + " of undo "
                                + Names.formatUndo(undo.getId()) + "; start it again");
            }
        }

        /** Returns the share of the mailbox ids that the listing has passed. A shard's own token begins with such an id. */
        double computeProgress(int shardCount) {
            double remainingShardCount = 0;
            for (PageToken page : pages) {
                remainingShardCount += page.shardPage().size() < Long.BYTES
                        ? 1
                        : 1 - ((page.shardPage().asReadOnlyByteBuffer().getLong() * shardCount) >>> 11) * 0x1p-53;
            }
            return Math.clamp(1 - remainingShardCount / shardCount, 0, 1);
        }
    }

    /** A node usually leads this many shards, and its replays share one memory limit. */
    private static final int SHARDS_PER_CALL = 8;

    /** The node count of the smallest replicated cluster. */
    private static final int MIN_CALL_COUNT = 3;

    private static final int MAX_CALL_COUNT = 32;

    private UnchangedVerdicts() {}

    /** A page is one call to each of several shards, which bounds the replay behind it, so any page may be empty. */
    static ObjectNode listPage(Backend backend, Request request, Undo undo) {
        String reason = request.findParameter("reason").orElse("");
        if (!reason.isEmpty() && !REASONS.contains(reason)) {
            throw ApiException.invalid("the reason '" + reason + "' is not one of " + String.join(", ", REASONS));
        }
        ObjectNode result = Json.createObject().putNull("next_page");
        ArrayNode emails = result.putArray("unchanged");
        Optional<Cursor> cursor = Cursor.readFrom(request);
        cursor.ifPresent(previous -> previous.checkSameRepair(undo));
        Deque<PageToken> pages = cursor.map(previous -> previous.pages().stream())
                .orElseGet(() -> IntStream.range(0, backend.getShardCount())
                        .mapToObj(shard -> new PageToken(shard, ByteString.EMPTY)))
                .filter(page -> page.shard() < backend.getShardCount()
                        && UndoDirectives.includesShard(undo, page.shard(), backend.getShardCount()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        int callCount = Math.clamp(backend.getShardCount() / SHARDS_PER_CALL, MIN_CALL_COUNT, MAX_CALL_COUNT);
        Map<Integer, CompletableFuture<ControlResponse>> callsByShard = new LinkedHashMap<>();
        while (!pages.isEmpty() && callsByShard.size() < callCount) {
            PageToken page = pages.removeFirst();
            UndoRoutes.checkShardReplayed(undo, page.shard());
            ControlRequest.Builder inspection = ControlRequest.newBuilder()
                    .setInspectUndo(
                            InspectUndo.newBuilder().setUndo(undo.getId()).setUnchangedReason(reason))
                    .setPage(page.shardPage());
            callsByShard.computeIfAbsent(
                    page.shard(), shard -> backend.startCall(shard, inspection, Backend.SHARD_TIMEOUT));
        }
        List<PageToken> nextPages = new ArrayList<>();
        callsByShard.forEach((shard, call) -> {
            ControlResponse response = call.join();
            response.getUndoMailbox().getUnchangedList().forEach(email -> emails.add(describeEmail(email)));
            if (!response.getNextPage().isEmpty()) {
                nextPages.add(new PageToken(shard, response.getNextPage()));
            }
        });
        nextPages.addAll(pages);
        Cursor next = new Cursor(undo.getId(), undo.getRepairRevision(), nextPages);
        return result.put("next_page", nextPages.isEmpty() ? null : next.format())
                .put("progress", next.computeProgress(backend.getShardCount()));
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
