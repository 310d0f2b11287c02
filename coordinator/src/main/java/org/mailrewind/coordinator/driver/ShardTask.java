package org.mailrewind.coordinator.driver;

import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.coordinator.proto.Command;

/** Work that must reach a set of shards. {@link TaskRunner} sends its requests, on the scheduler's thread. */
interface ShardTask {
    /** What a shard needs after an answer. */
    enum Next {
        NOTHING,
        /** Another request at once. */
        CONTINUE,
        /** Another request after the poll interval. */
        POLL
    }

    int[] listShards();

    ControlRequest.Builder createRequest(int shard);

    Next onResponse(int shard, ControlResponse response);

    /** The shard has refused the request, and would refuse a repeat. */
    Next onRefusal(int shard, RefusedException refusal);

    /** The shard gave no usable answer. The request is repeated. */
    default void onUnavailable(int shard) {}

    /** Returns whether the result must wait until {@code shard} needs {@link Next#NOTHING}. */
    default boolean isRequired(int shard) {
        return true;
    }

    /** Returns the command that records the outcome, if any, once every required shard needs {@link Next#NOTHING}. */
    Command.@Nullable Builder createResult();
}
