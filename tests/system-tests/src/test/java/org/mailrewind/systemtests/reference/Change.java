package org.mailrewind.systemtests.reference;

import org.jspecify.annotations.Nullable;

/** A change record of a notice. */
public record Change(@Nullable Placement from, @Nullable Placement to, String reason, boolean compensation) {
    public long getEmailId() {
        return (from != null ? from : to).emailId();
    }

    public String getKind() {
        if (from == null) {
            return "restored";
        }
        if (to == null) {
            return "removed";
        }
        return from.folder().equals(to.folder()) ? "flags" : "moved";
    }
}
