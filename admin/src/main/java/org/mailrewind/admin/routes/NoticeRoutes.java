package org.mailrewind.admin.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.SetNotice;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.DomainNames;
import org.mailrewind.model.proto.DomainWording;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.store.notice.NoticePhrase;
import org.mailrewind.store.notice.NoticeWordings;

/** The sender and text of undo notices. */
public record NoticeRoutes(Backend backend) {
    private static final String[] WORDING_FIELDS = {"sender", "subject", "text", "phrases"};
    private static final String[] PHRASE_NAMES =
            Stream.of(NoticePhrase.values()).map(NoticePhrase::getName).toArray(String[]::new);

    public void register(Router router) {
        router.addQuery("/notice", _ -> describeSettings());
        router.addQuery("/notice/preview", request -> NoticePreview.render(backend, request));
        router.addAction("POST", "/notice", this::setWording, "domain", "undo", "replace");
        router.addAction("DELETE", "/notice", this::resetWording, "domain", "undo");
    }

    /** Parses the field {@code notice} of an undo request. */
    static Optional<NoticeWording> findUndoWording(Fields undoFields) {
        return undoFields.findObject("notice", WORDING_FIELDS).map(NoticeRoutes::parseWording);
    }

    private JsonNode setWording(Request request) throws InterruptedException {
        NoticeWording wording = parseWording(request.readFields(WORDING_FIELDS));
        boolean replaces =
                request.findParameter("replace").filter("true"::equals).isPresent();
        if (!replaces && wording.getSerializedSize() == 0) {
            throw ApiException.invalid("give a sender, a subject, a text or a phrase");
        }
        return submit(request, parseScope(request).setWording(wording).setReplaces(replaces));
    }

    private JsonNode resetWording(Request request) throws InterruptedException {
        request.readFields();
        return submit(request, parseScope(request).setReplaces(true));
    }

    private static NoticeWording parseWording(Fields fields) {
        NoticeWording.Builder wording = NoticeWording.newBuilder();
        try {
            fields.findText("sender").map(NoticeWordings::encodeSender).ifPresent(wording::setSender);
            fields.findText("subject").map(NoticeWordings::encodeSubject).ifPresent(wording::setSubject);
            fields.findText("text").map(NoticeWordings::encodeText).ifPresent(wording::setText);
            fields.findObject("phrases", PHRASE_NAMES)
                    .ifPresent(phrases -> wording.addAllPhrases(NoticeWordings.encodePhrases(phrases::findText)));
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
        return wording.build();
    }

    private static SetNotice.Builder parseScope(Request request) {
        for (String name : List.of("undo", "domain")) {
            // An absent parameter selects the whole cluster.
            if (request.queryParameters().getOrDefault(name, List.of()).contains("")) {
                throw ApiException.invalid("the query parameter '" + name + "' must not be empty");
            }
        }
        SetNotice.Builder change = SetNotice.newBuilder();
        request.findParameter("undo").ifPresent(id -> change.setUndo(UndoRoutes.parseUndoId(id)));
        request.findParameter("domain")
                .map(Arguments::parseDomain)
                .ifPresent(
                        domain -> change.addAllDomainSpellings(DomainNames.listSpellings(DomainNames.toAscii(domain))));
        if (change.getUndo() != 0 && change.getDomainSpellingsCount() > 0) {
            throw ApiException.invalid("a wording belongs to a domain or to an undo, not to both");
        }
        return change;
    }

    private JsonNode submit(Request request, SetNotice.Builder change) throws InterruptedException {
        backend.submit(request, Command.newBuilder().setSetNotice(change));
        return describeSettings();
    }

    private JsonNode describeSettings() throws InterruptedException {
        CoordinatorState state = backend.query(Backend.createQuery(Subject.SUBJECT_NOTICES));
        List<ObjectNode> wordings = new ArrayList<>();
        wordings.add(describeWording("cluster", null, state.getNoticeSettings().getCluster()));
        for (DomainWording domain : state.getNoticeSettings().getDomainsList()) {
            wordings.add(describeWording("domain", domain.getSpellings(0), domain.getWording()));
        }
        for (Undo undo : state.getUndosList()) {
            wordings.add(describeWording("undo", Names.formatUndo(undo.getId()), undo.getNotice()));
        }
        ObjectNode json = Json.createObject("wordings", Json.toArray(wordings));
        ObjectNode defaults = json.putObject("default_phrases");
        for (NoticePhrase phrase : NoticePhrase.values()) {
            defaults.put(phrase.getName(), phrase.getDefaultText().replace("\r\n", " "));
        }
        return json;
    }

    private static ObjectNode describeWording(String scope, @Nullable String name, NoticeWording wording) {
        return Json.createObject().put("scope", scope).put("name", name).setAll(describeWording(wording));
    }

    static ObjectNode describeWording(NoticeWording wording) {
        ObjectNode json = Json.createObject()
                .put("sender", decodeField(wording.getSender()))
                .put("subject", decodeField(wording.getSubject()))
                .put("text", Json.toNullIfEmpty(wording.getText().replace("\r", "")));
        ObjectNode phrases = json.putObject("phrases");
        for (int index = 0; index < wording.getPhrasesCount(); index++) {
            if (!wording.getPhrases(index).isEmpty()) {
                phrases.put(PHRASE_NAMES[index], wording.getPhrases(index));
            }
        }
        return json;
    }

    private static @Nullable String decodeField(String value) {
        return value.isEmpty()
                ? null
                : HeaderBlock.of(("Field: " + value + "\r\n").getBytes(UTF_8)).findText("Field");
    }
}
