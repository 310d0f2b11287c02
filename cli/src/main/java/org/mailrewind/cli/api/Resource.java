package org.mailrewind.cli.api;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The percent-encoded path and query of an API request. */
public record Resource(String target) {
    /** The resource at these path segments under {@code /api/v1}. */
    public static Resource of(String... segments) {
        return new Resource(
                Arrays.stream(segments).map(Resource::encodeText).collect(Collectors.joining("/", "/api/v1/", "")));
    }

    /** Adds a query parameter, unless {@code value} is null. */
    public Resource with(String name, @Nullable Object value) {
        return value == null
                ? this
                : new Resource(target + (target.contains("?") ? "&" : "?") + name + "=" + encodeText(value.toString()));
    }

    private static String encodeText(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
