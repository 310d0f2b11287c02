package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.UndoMailboxView;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.NoticeCommands;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoConflicts;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.WordingLayers;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.DomainWording;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.NoticeChange;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.store.notice.NoticeRenderer;
import org.mailrewind.store.notice.NoticeSummary;

/** Renders the notice that a commit would send now: one mailbox's own, or one with an example change. */
final class NoticePreview {
    private NoticePreview() {}

    static JsonNode render(Backend backend, Request request) throws InterruptedException {
        CoordinatorState state = backend.query(Backend.createQuery(Subject.SUBJECT_NOTICES));
        Undo undo = selectUndo(state, request);
        Optional<String> mailbox =
                request.findParameter("mailbox").map(text -> MailboxRoutes.resolveAddress(backend, text));
        Optional<String> domain = request.findParameter("domain").map(Arguments::parseDomain);
        if (mailbox.isPresent() && domain.isPresent()) {
            throw ApiException.invalid("a preview is for a mailbox or for a domain, not for both");
        }
        Address recipient = new Address(mailbox.orElse("user@" + domain.orElse("domain.example")));
        NoticeRoot root = (mailbox.isPresent()
                        ? fetchRoot(backend, undo, mailbox.get())
                        : createExample(backend.getTimeMs()))
                .toBuilder()
                        .setUndo(undo.getId())
                        .setRecipient(recipient.value())
                        .setTimeMs(backend.getTimeMs())
                        .setFollowUpRevision(
                                request.findParameter("follow_up")
                                                .filter("true"::equals)
                                                .isPresent()
                                        ? 1
                                        : 0)
                        .build();
        // The wording depends on the feature level, and the queried state has no topology.
        NoticeSettings settings = NoticeCommands.getSettings(
                state.toBuilder().setTopology(backend.getTopology()).build(), undo);
        NoticeWording domainWording = settings.getDomainsList().stream()
                .filter(entry -> entry.getSpellingsList().contains(recipient.getDomain()))
                .findFirst()
                .orElse(DomainWording.getDefaultInstance())
                .getWording();
        NoticeRenderer renderer = NoticeRenderer.of(root, WordingLayers.resolve(settings, domainWording));
        HeaderBlock header = HeaderBlock.of(renderer.renderHeader());
        return Json.createObject()
                .put("from", header.findText("From"))
                .put("to", recipient.value())
                .put("subject", header.findText("Subject"))
                .put("text", renderer.renderText().replace("\r", ""));
    }

    /** With several undos and no {@code id}, an example has no undo's wording. */
    private static Undo selectUndo(CoordinatorState state, Request request) {
        Optional<Long> id = request.findParameter("id").map(UndoRoutes::parseUndoId);
        if (id.isPresent()) {
            return States.findUndo(state, id.get())
                    .orElseThrow(() -> new ApiException(
                            ApiException.Code.CONFLICT,
                            "undo " + Names.formatUndo(id.get()) + " does not await its commit; see `undo list`"));
        }
        if (request.findParameter("mailbox").isPresent()) {
            UndoConflicts.checkUnambiguous(
                    state.getUndosList().stream().map(Undo::getId).toList());
        }
        return state.getUndosCount() == 1 ? state.getUndos(0) : Undo.getDefaultInstance();
    }

    private static NoticeRoot fetchRoot(Backend backend, Undo undo, String address) {
        if (undo.getId() == 0) {
            throw new ApiException(
                    ApiException.Code.CONFLICT, "no undo awaits its commit; leave out the mailbox to see an example");
        }
        InspectUndo.Builder inspect =
                InspectUndo.newBuilder().setUndo(undo.getId()).setAddress(address);
        UndoMailboxView view = backend.callShard(
                        backend.findShard(address), ControlRequest.newBuilder().setInspectUndo(inspect))
                .getUndoMailbox();
        if (!view.hasNotice()) {
            throw ApiException.notFound("undo " + Names.formatUndo(undo.getId()) + " changes nothing in " + address
                    + ", so it sends no notice");
        }
        return view.getNotice();
    }

    private static NoticeRoot createExample(long timeMs) {
        NoticeSummary summary = new NoticeSummary();
        summary.addChange(NoticeChange.newBuilder()
                .setChange(ChangeRecord.newBuilder()
                        .setBefore(MessageImage.newBuilder().setFolder("Junk"))
                        .setAfter(MessageImage.newBuilder().setFolder("INBOX")))
                .setEmail(EmailDescription.newBuilder()
                        .setSubject("An example")
                        .setSender("sender@example.org")
                        .setDateSeconds(timeMs / 1000))
                .build());
        return summary.buildRoot(NoticeRoot.newBuilder());
    }
}
