package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** How a repair's script relates to the script under which the mail was delivered. Both forms give the same verdicts. */
public enum ScriptForm {
    /** The same script, with other keys in three tests. */
    EDITED("filter.sieve"),
    /** Another structure, with no header test in common. */
    REWRITTEN("rewritten.sieve");

    private final String resourceName;

    ScriptForm(String resourceName) {
        this.resourceName = resourceName;
    }

    String readTemplate() throws IOException {
        try (InputStream template = Objects.requireNonNull(ScriptForm.class.getResourceAsStream(resourceName))) {
            return new String(template.readAllBytes(), UTF_8);
        }
    }
}
