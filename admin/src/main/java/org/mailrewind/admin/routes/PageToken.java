package org.mailrewind.admin.routes;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Request;

/** Where a listing continues: a shard, and that shard's own page token. */
record PageToken(int shard, ByteString shardPage) {
    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,9})\\.([A-Za-z0-9_-]*)");

    /** Reads the {@code page} parameter. Without it, the listing starts at the beginning. */
    static PageToken readFrom(Request request) {
        return parse(request.findParameter("page").orElse("0."));
    }

    static PageToken parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw ApiException.invalid("the query parameter 'page' must be the next_page of an earlier response");
        }
        return new PageToken(
                Integer.parseInt(matcher.group(1)),
                ByteString.copyFrom(Base64.getUrlDecoder().decode(matcher.group(2))));
    }

    String format() {
        return shard + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(shardPage.toByteArray());
    }
}
