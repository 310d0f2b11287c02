package org.mailrewind.admin.routes;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Response;
import org.mailrewind.admin.http.Router;
import org.mailrewind.model.FeatureLevel;

/** What concerns the answering node only: probes, metrics, and the files that it serves. */
public record NodeRoutes(BooleanSupplier ready, Supplier<String> scrapeMetrics) {
    /** The command line tells earlier releases by the lack of the parameter {@code level}. */
    private static final Response HEALTHY = new Response(
            200,
            "text/plain; charset=utf-8; level=" + FeatureLevel.LATEST.getNumber(),
            ByteString.copyFromUtf8("ok\n"));

    private static final String RESOURCE_DIRECTORY = "/org/mailrewind/admin/";
    private static final Pattern FILE_NAME = Pattern.compile("[a-z0-9-]+\\.([a-z]+)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "yaml", "application/yaml");

    /** Adds only the probes and the metrics, which front-ends serve too. */
    public void registerMonitoring(Router router) {
        router.addRoute("GET", "/healthz", Router.Access.PUBLIC, _ -> HEALTHY);
        router.addRoute(
                "GET",
                "/readyz",
                Router.Access.PUBLIC,
                _ -> ready.getAsBoolean() ? Response.ofText(200, "ready\n") : Response.ofText(503, "not ready\n"));
        router.addRoute(
                "GET",
                "/metrics",
                Router.Access.METRICS,
                _ -> new Response(
                        200, "text/plain; version=0.0.4; charset=utf-8", ByteString.copyFromUtf8(scrapeMetrics.get())));
    }

    public void register(Router router, IntSupplier featureLevel) {
        registerMonitoring(router);
        router.addQuery(
                "/identity",
                request -> Json.createObject()
                        .put("name", request.getActor())
                        .put("role", request.token().orElseThrow().role().name().toLowerCase(Locale.ROOT))
                        .put("read_only", request.token().orElseThrow().readOnly())
                        .put("feature_level", featureLevel.getAsInt()));
        router.addRoute(
                "GET", Router.API_PREFIX + "/openapi.yaml", Router.Access.PUBLIC, _ -> readFile("", "openapi.yaml"));
        // The console's files hold no cluster data: the page asks for a token and then calls the API.
        router.addRoute("GET", "/", Router.Access.PUBLIC, _ -> readFile("console/", "index.html"));
        router.addRoute(
                "GET",
                "/console/{file}",
                Router.Access.PUBLIC,
                request -> readFile("console/", request.getPathParameter("file")));
    }

    private static Response readFile(String directory, String name) throws IOException {
        Matcher matcher = FILE_NAME.matcher(name);
        String contentType = matcher.matches() ? CONTENT_TYPES.get(matcher.group(1)) : null;
        if (contentType != null) {
            try (InputStream content = NodeRoutes.class.getResourceAsStream(RESOURCE_DIRECTORY + directory + name)) {
                if (content != null) {
                    return new Response(200, contentType, ByteString.readFrom(content));
                }
            }
        }
        throw ApiException.notFound("there is no file '" + name + "'");
    }
}
