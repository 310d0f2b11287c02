package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.coordinator.state.Names;

class ArgumentsTest {
    private static final long NOW_MS = Instant.parse("2026-03-01T12:00:00Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource({
        "6h, 2026-03-01T06:00:00Z",
        "' 1H 30m ', 2026-03-01T10:30:00Z",
        "1500ms, 2026-03-01T11:59:58.500Z",
        "0s, 2026-03-01T12:00:00Z",
        "999999999w, 1970-01-01T00:00:00Z",
        "2026-03-01T10:00:00+01:00, 2026-03-01T09:00:00Z",
        "2026-03-01t10:00:00.25z, 2026-03-01T10:00:00.250Z",
        "2026-03-01 10:00:00Z, 2026-03-01T10:00:00Z",
        "Snapshot:Before:Upgrade, snapshot:Before:Upgrade",
        "90min, 2026-03-01T10:30:00Z",
        "'1 Hour, 30 minutes ago', 2026-03-01T10:30:00Z",
        "1.5h, 2026-03-01T10:30:00Z",
        "PT1H30M, 2026-03-01T10:30:00Z",
        "2 days, 2026-02-27T12:00:00Z",
        "2026-03-01 04:41:08 UTC, 2026-03-01T04:41:08Z",
        "2026-03-01 04:41 gmt, 2026-03-01T04:41:00Z",
        "2026-03-01 04:41:08 +0530, 2026-02-28T23:11:08Z",
        "2026-03-01 04:41:08-03, 2026-03-01T07:41:08Z",
        "2026-03-01 04:41:08 UTC+01:00, 2026-03-01T03:41:08Z",
        "2026-03-01 04:41:08.5 +0000 UTC, 2026-03-01T04:41:08.500Z",
        "'2026-03-01T04:41:08,25Z', 2026-03-01T04:41:08.250Z",
        "'Sun, 01 Mar 2026 04:41:08 -0100', 2026-03-01T05:41:08Z",
        "01-Mar-2026 04:41:08 +0000, 2026-03-01T04:41:08Z",
        "Sun Mar  1 04:41:08 UTC 2026, 2026-03-01T04:41:08Z",
        "Sun Mar  1 04:41:08 PM UTC 2026, 2026-03-01T16:41:08Z",
        "Sun 01 Mar 2026 12:41:08 AM UTC, 2026-03-01T00:41:08Z",
        "Sun  1 Mar 04:41:08 UTC 2026, 2026-03-01T04:41:08Z",
        "Sun 2026-03-01 04:41:08 UTC, 2026-03-01T04:41:08Z",
        "'Sun, 1 Mar 2026 05:41:08 +0100 (CET)', 2026-03-01T04:41:08Z",
        "FILTER:7, filter:7"
    })
    void parsesPoints(String text, String expected) {
        assertThat(Names.formatPoint(Arguments.parsePoint("--to", text, NOW_MS)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "6",
                "-6h",
                "P6M",
                "1,5h",
                "2026-03-01 10:00:00 CST",
                "2026-02-30 10:00:00 UTC",
                "01/03/2026 10:00:00 UTC",
                "yesterday",
                "2026-03-01T10:00:00",
                "+999999999-01-01T00:00:00Z",
                "filter:x",
                "filter:0"
            })
    void refusesOtherPoints(String text) {
        assertThatThrownBy(() -> Arguments.parsePoint("--to", text, NOW_MS)).isInstanceOf(ApiException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"6M", "1d 6M", "6mo", "6 months", "6y"})
    void refusesAmbiguousUnits(String text) {
        assertThatThrownBy(() -> Arguments.parsePoint("--to", text, NOW_MS)).hasMessageContaining("ambiguous");
        assertThatThrownBy(() -> Arguments.parseDurationMs("older_than", text)).hasMessageContaining("ambiguous");
    }

    @Test
    void normalizesIdsAndAddresses() {
        assertThat(Stream.of("op12", "OP12", "12")).allMatch(text -> Arguments.parseId("operation", "op", text) == 12);
        assertThat(Arguments.parseDomain("@Example.COM")).isEqualTo("example.com");
        assertThat(Arguments.parseClientAddress("::1")).isEqualTo("0:0:0:0:0:0:0:1");
        assertThatThrownBy(() -> Arguments.parseClientAddress("localhost"))
                .hasMessageContaining("not an IPv4 or IPv6 address");
    }
}
