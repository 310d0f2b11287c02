package org.mailrewind.systemtests.property;

import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.systemtests.reference.Filter;

/** A filter and the version under which it was activated. */
record ActiveFilter(long version, Filter filter) {
    static final ActiveFilter BUILT_IN = new ActiveFilter(0, Filter.KEEP_ALL);

    FilterScript toProto() {
        return FilterScript.newBuilder()
                .setVersion(version)
                .setSource(filter.toSieve())
                .build();
    }
}
