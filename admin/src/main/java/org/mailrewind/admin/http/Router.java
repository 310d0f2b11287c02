package org.mailrewind.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.mailrewind.model.MemoryBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Matches a request to its handler, checks the caller's token, and turns every exception into an error response. */
public final class Router {
    public static final String API_PREFIX = "/api/v1";

    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final int MAX_ADMIN_BODY_BYTES = 64 << 20;
    private static final int MAX_READER_BODY_BYTES = 2 << 20;
    private static final int MAX_HEADER_VALUE_CHARS = 200;
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 512;

    /** Who may call a route. */
    public enum Access {
        PUBLIC,
        METRICS,
        READ,
        ADMIN
    }

    /** Runs on a virtual thread, and may block. */
    @FunctionalInterface
    public interface Handler<T> {
        T handle(Request request) throws IOException, InterruptedException;
    }

    /** A request whose head is accepted, so that its body is worth receiving. A query only reads, so it may be interrupted. */
    record Admission(
            int maxBodyBytes, boolean isQuery, BiFunction<ByteString, MemoryBudget.Reservation, Response> execution) {}

    private record Route(String method, String path, Access access, Handler<Response> handler) {
        /** Returns the values of the path's {@code {name}} segments, if the other segments are equal. */
        Optional<Map<String, String>> match(String requestMethod, List<String> segments) {
            List<String> expected = List.of(path.split("/", -1));
            if (!method.equals(requestMethod) || expected.size() != segments.size()) {
                return Optional.empty();
            }
            Map<String, String> values = new HashMap<>();
            for (int index = 0; index < segments.size(); index++) {
                String pattern = expected.get(index);
                if (pattern.startsWith("{")) {
                    values.put(pattern.substring(1, pattern.length() - 1), segments.get(index));
                } else if (!pattern.equals(segments.get(index))) {
                    return Optional.empty();
                }
            }
            return Optional.of(values);
        }
    }

    private static final Set<String> ID_PARAMETERS = Set.of("id", "operation_id");

    private final Authenticator authenticator;
    private final List<Route> routes = new ArrayList<>();
    private final Map<String, List<String>> parametersByAction = new HashMap<>();
    private final Set<String> helpdeskRoutes = new HashSet<>();
    private final Map<String, BiConsumer<String, Router>> registrarsByParameter = new HashMap<>();
    /** Each level has its own, so that long polls of a read-only token keep out neither probes nor an operator's action. */
    private final Map<Access, Semaphore> permitsByAccess = new EnumMap<>(Access.class);

    public Router(Authenticator authenticator) {
        this.authenticator = authenticator;
        for (Access access : Access.values()) {
            permitsByAccess.put(access, new Semaphore(MAX_CONCURRENT_REQUEST_COUNT));
        }
    }

    public void addRoute(String method, String path, Access access, Handler<Response> handler) {
        routes.add(new Route(method, path, access, handler));
    }

    /** Adds a JSON endpoint below {@link #API_PREFIX}. */
    public void addEndpoint(String method, String path, Access access, Handler<JsonNode> handler) {
        addRoute(
                method,
                API_PREFIX + path,
                access,
                request -> Response.ofJson(200, handler.handle(request), request::reserveResponseMemory));
    }

    /** Adds a GET endpoint that a read-only token may call. */
    public void addQuery(String path, Handler<JsonNode> handler) {
        addEndpoint("GET", path, Access.READ, handler);
    }

    /**
     * Adds an endpoint that a read-only token may not call. Unless it is a GET, it refuses other query parameters than {@code
     * parameters}, because ignoring one such as {@code dry_run} would change more than the caller meant.
     */
    public void addAction(String method, String path, Handler<JsonNode> handler, String... parameters) {
        if (!method.equals("GET")) {
            parametersByAction.put(method + " " + API_PREFIX + path, List.of(parameters));
        }
        addEndpoint(method, path, Access.ADMIN, handler);
    }

    /** Opens an endpoint to helpdesk tokens. The router checks the domain of an {@code address} in its path, and the handler any other. */
    public void allowHelpdesk(String method, String path) {
        helpdeskRoutes.add(method + " " + API_PREFIX + path);
    }

    /** Lets an admin token's GET with the query parameter {@code name} use the routes that {@code registrar} adds for its value. */
    public void redirectReads(String name, BiConsumer<String, Router> registrar) {
        registrarsByParameter.put(name, registrar);
    }

    private List<Route> selectRoutes(HttpRequest head, QueryStringDecoder uri, Optional<AdminToken> token) {
        for (Map.Entry<String, BiConsumer<String, Router>> entry : registrarsByParameter.entrySet()) {
            List<String> values = uri.parameters().get(entry.getKey());
            if (values != null && head.method().equals(HttpMethod.GET)) {
                checkAccess(Access.ADMIN, token);
                Router redirected = new Router(authenticator);
                entry.getValue().accept(values.getFirst(), redirected);
                return redirected.routes;
            }
        }
        return routes;
    }

    /** Returns each route as {@code METHOD path}. */
    public List<String> listRoutes() {
        return routes.stream().map(route -> route.method() + " " + route.path()).toList();
    }

    /** Does not block. Throws the reason for a refusal. */
    Admission admit(HttpRequest head, String clientAddress) {
        QueryStringDecoder uri = new QueryStringDecoder(head.uri());
        List<String> segments = Arrays.stream(uri.rawPath().split("/", -1))
                .map(segment -> QueryStringDecoder.decodeComponent(segment.replace("+", "%2B")))
                .toList();
        Optional<AdminToken> token = authenticator.findToken(head.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        for (Route route : selectRoutes(head, uri, token)) {
            Optional<Map<String, String>> pathParameters =
                    route.match(head.method().name(), segments);
            if (pathParameters.isPresent()) {
                Access access = findRequiredAccess(route, token);
                checkAccess(access, token);
                String key = getIdempotencyKey(head);
                String session = readHeader(head, "Client-Session");
                Map<String, List<String>> queryParameters = uri.parameters();
                return new Admission(
                        switch (access) {
                            case PUBLIC, METRICS -> 0;
                            case READ -> MAX_READER_BODY_BYTES;
                            case ADMIN -> MAX_ADMIN_BODY_BYTES;
                        },
                        route.access() == Access.READ
                                || (route.access() == Access.ADMIN
                                        && route.method().equals("GET")),
                        (body, memory) -> execute(
                                route,
                                access,
                                new Request(
                                        token,
                                        clientAddress,
                                        session,
                                        key,
                                        pathParameters.get(),
                                        queryParameters,
                                        body,
                                        memory)));
            }
        }
        throw ApiException.notFound(
                "there is no " + head.method() + " " + uri.rawPath() + "; see " + API_PREFIX + "/openapi.yaml");
    }

    private Response execute(Route route, Access access, Request request) {
        // An admin token's queries, such as those of `undo run`, count with its actions.
        boolean isAdmin = request.token()
                .filter(token -> token.role() == AdminToken.Role.ADMIN)
                .isPresent();
        Semaphore permits = Objects.requireNonNull(permitsByAccess.get(isAdmin ? Access.ADMIN : access));
        if (!permits.tryAcquire()) {
            return new ApiException(
                            ApiException.Code.UNAVAILABLE,
                            MAX_CONCURRENT_REQUEST_COUNT + " requests are in progress; try again")
                    .toResponse();
        }
        try {
            checkParameters(route, request);
            String address = request.pathParameters().get("address");
            if (address != null) {
                request.token().orElseThrow().checkAddress(address);
            }
            return route.handler().handle(request);
        } catch (IOException | InterruptedException | RuntimeException e) {
            ApiException error = ApiException.classify(e);
            if (error.getCode() == ApiException.Code.INTERNAL) {
                LOG.error("{} {} failed", route.method(), route.path(), e);
            }
            return error.toResponse();
        } finally {
            permits.release();
        }
    }

    private void checkParameters(Route route, Request request) {
        List<String> accepted = parametersByAction.get(route.method() + " " + route.path());
        for (String name : request.queryParameters().keySet()) {
            if (accepted != null && !accepted.contains(name)) {
                throw ApiException.invalid("unknown query parameter '" + name + "'; this request accepts "
                        + (accepted.isEmpty() ? "none" : String.join(", ", accepted)));
            }
            // As from an unset shell variable. Without the id, the action would apply to something else.
            if (accepted != null
                    && ID_PARAMETERS.contains(name)
                    && request.findParameter(name).isEmpty()) {
                throw ApiException.invalid("the query parameter '" + name + "' must not be empty");
            }
        }
    }

    /** The key is qualified by the request line, so reusing it for another endpoint does not suppress that request. */
    private static String getIdempotencyKey(HttpRequest head) {
        String key = readHeader(head, "Idempotency-Key");
        String qualified = head.method() + " " + head.uri() + " " + key;
        return (key.isEmpty() ? UUID.randomUUID() : UUID.nameUUIDFromBytes(qualified.getBytes(UTF_8))).toString();
    }

    private static String readHeader(HttpRequest head, String name) {
        String value = head.headers().get(name, "");
        if (value.length() > MAX_HEADER_VALUE_CHARS) {
            throw ApiException.invalid(name + " must not exceed " + MAX_HEADER_VALUE_CHARS + " characters");
        }
        return value;
    }

    /** A helpdesk token has the limits of a read-only one on its own routes, and is refused on any other. */
    private Access findRequiredAccess(Route route, Optional<AdminToken> token) {
        if (route.access() == Access.PUBLIC
                || token.filter(AdminToken::isHelpdesk).isEmpty()) {
            return route.access();
        }
        if (!helpdeskRoutes.contains(route.method() + " " + route.path())) {
            throw new ApiException(
                    ApiException.Code.FORBIDDEN,
                    "token '" + token.orElseThrow().name()
                            + "' has the role helpdesk; it can only trace, inspect a mailbox and restore");
        }
        return Access.READ;
    }

    private static void checkAccess(Access access, Optional<AdminToken> token) {
        if (access != Access.PUBLIC && token.isEmpty()) {
            throw new ApiException(
                    ApiException.Code.UNAUTHENTICATED,
                    "the admin token is missing or wrong; send `Authorization: Bearer TOKEN`");
        }
        if (access.compareTo(Access.METRICS) > 0 && token.orElseThrow().role() == AdminToken.Role.METRICS) {
            throw new ApiException(
                    ApiException.Code.FORBIDDEN,
                    "token '" + token.orElseThrow().name() + "' is metrics-only; it can read nothing but /metrics");
        }
        if (access == Access.ADMIN && token.orElseThrow().readOnly()) {
            throw new ApiException(
                    ApiException.Code.FORBIDDEN,
                    "token '" + token.orElseThrow().name() + "' is read-only; this request needs an admin token");
        }
    }
}
