package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletionException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.PutScript;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.sieve.ScriptChecker;
import org.mailrewind.sieve.SieveSyntaxException;

/**
 * The Sieve scripts of a mailbox.
 *
 * @param hasRelay whether scripts may send mail
 */
public record ScriptRoutes(Backend backend, boolean hasRelay) {
    private record MailboxScripts(Backend backend, String address)
            implements ScriptChecker.StoredScripts<RuntimeException> {
        @Override
        public FeatureLevel getFeatureLevel() {
            return backend.getFeatureLevel();
        }

        @Override
        public ScriptSet listScripts() {
            return backend.callMailbox(address, MailboxRequest.newBuilder().setListScripts(true))
                    .getScripts();
        }

        @Override
        public String readSource(String name) {
            return backend.callMailbox(address, MailboxRequest.newBuilder().setGetScript(name))
                    .getScriptSource();
        }
    }

    public void register(Router router) {
        router.addQuery("/mailboxes/{address}/scripts", request -> listScripts(getAddress(request)));
        // A script holds a user's own text, as an email does.
        router.addAction("GET", "/mailboxes/{address}/scripts/{name}", this::getScript);
        router.addAction("PUT", "/mailboxes/{address}/scripts/{name}", this::putScript, "operation_id");
        router.addAction("DELETE", "/mailboxes/{address}/scripts/{name}", this::deleteScript, "operation_id");
        router.addAction("PUT", "/mailboxes/{address}/active-script", this::activateScript, "operation_id");
    }

    private JsonNode listScripts(String address) {
        ScriptSet scripts = new MailboxScripts(backend, address).listScripts();
        return Json.createObject(
                        "scripts",
                        Json.toArray(
                                scripts.getScriptsList(),
                                script -> Json.createObject()
                                        .put("name", script.getName())
                                        .put("size_bytes", script.getSizeBytes())
                                        .put("active", script.getName().equals(scripts.getActiveName()))))
                .put("has_local_choice", scripts.getHasLocalChoice());
    }

    private JsonNode getScript(Request request) {
        String name = request.getPathParameter("name");
        return Json.createObject()
                .put("name", name)
                .put("source", new MailboxScripts(backend, getAddress(request)).readSource(name));
    }

    private JsonNode putScript(Request request) throws InterruptedException {
        Fields fields = request.readFields("source", "activate", "exported");
        PutScript put = PutScript.newBuilder()
                .setName(request.getPathParameter("name"))
                .setSource(fields.getText("source"))
                .setActivate(fields.getBoolean("activate", false))
                .build();
        ScriptSets.validateName(put.getName());
        try {
            ScriptChecker.checkUserScript(
                    Arguments.class,
                    put.getName(),
                    put.getSource(),
                    hasRelay,
                    fields.getBoolean("exported", false),
                    new MailboxScripts(backend, getAddress(request)));
        } catch (SieveSyntaxException e) {
            throw Arguments.describeSyntaxError(e);
        }
        return changeScripts(
                request,
                "sieve put",
                put.getName() + (put.getActivate() ? ", activated" : ""),
                MailboxRequest.newBuilder().setPutScript(put));
    }

    private JsonNode deleteScript(Request request) throws InterruptedException {
        request.readFields();
        String name = request.getPathParameter("name");
        return changeScripts(
                request, "sieve delete", name, MailboxRequest.newBuilder().setDeleteScript(name));
    }

    private JsonNode activateScript(Request request) throws InterruptedException {
        Fields fields = request.readFields("name", "import");
        String name = fields.getText("name");
        return changeScripts(
                request,
                "sieve activate",
                name.isEmpty() ? "none" : name,
                fields.getBoolean("import", false)
                        ? MailboxRequest.newBuilder().setActivateImportedScript(name)
                        : MailboxRequest.newBuilder().setActivateScript(name));
    }

    private JsonNode changeScripts(Request request, String action, String detail, MailboxRequest.Builder change)
            throws InterruptedException {
        String address = getAddress(request);
        backend.recordAction(request, action, address + ", " + detail);
        try {
            backend.callMailbox(
                    address,
                    change.setRequestId(Backend.createRequestId(request, 1))
                            .setOperationId(Arguments.findImportId(request)));
        } catch (CompletionException e) {
            backend.withdrawIfRefused(request, e);
            throw e;
        }
        return listScripts(address);
    }

    private String getAddress(Request request) {
        return MailboxRoutes.getAddress(backend, request);
    }
}
