package org.mailrewind.admin.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mailrewind.model.MemoryBudget;

/**
 * A request that its route's access rule has admitted.
 *
 * @param token empty only on a public route
 * @param clientSession distinguishes callers that share a token and an address; empty if the caller names none
 * @param idempotencyKey the client's key, or a random one
 * @param memory covers the body, and what a handler adds for a large response, until the response has been sent
 */
public record Request(
        Optional<AdminToken> token,
        String clientAddress,
        String clientSession,
        String idempotencyKey,
        Map<String, String> pathParameters,
        Map<String, List<String>> queryParameters,
        ByteString body,
        MemoryBudget.Reservation memory) {

    public String getActor() {
        return token.orElseThrow().name();
    }

    public String getPathParameter(String name) {
        return requireNonNull(pathParameters.get(name), name);
    }

    /** An empty value counts as absent. */
    public Optional<String> findParameter(String name) {
        return queryParameters.getOrDefault(name, List.of()).stream()
                .filter(value -> !value.isEmpty())
                .findFirst();
    }

    public String getParameter(String name) {
        return findParameter(name)
                .orElseThrow(() -> ApiException.invalid("the query parameter '" + name + "' is required"));
    }

    public long getNumber(String name, long defaultValue, long maximum) {
        return findParameter(name)
                .map(text -> {
                    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > maximum) {
                        throw ApiException.invalid(
                                "the query parameter '" + name + "' must be an integer from 0 to " + maximum);
                    }
                    return Long.parseLong(text);
                })
                .orElse(defaultValue);
    }

    /** Adds {@code extraBytes} to {@link #memory}, or throws a retryable refusal. */
    public void reserveMemory(long extraBytes) {
        if (!memory.tryCover(memory.getSizeBytes() + extraBytes)) {
            throw new ApiException(
                    ApiException.Code.UNAVAILABLE, "the node has no free memory for the response; try again");
        }
    }

    /**
     * Like {@link #reserveMemory}, for a part of a response whose size stored data decides. It never counts for less
     * than its size, and a response that no budget could hold is refused for good.
     */
    public void reserveResponseMemory(long extraBytes) {
        if (memory.getSizeBytes() + extraBytes > memory.getMaxSizeBytes()) {
            throw new ApiException(
                    ApiException.Code.TOO_LARGE,
                    "the response would exceed the node's memory budget; use a lower limit");
        }
        reserveMemory(extraBytes);
    }

    /** Parses the body as a JSON object with no other fields than {@code names}. An empty body has no fields. */
    public Fields readFields(String... names) {
        return new Fields(body.isEmpty() ? Json.createObject() : Json.parseObject(body), List.of(names));
    }
}
