package org.mailrewind.client;

import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.GetShardMap;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.rpc.RpcMethod;

/** The methods that a storage node serves for its shards. A node without a replica answers {@code NOT_LEADER}. */
public final class ShardMethods {
    public static final RpcMethod<MailboxRequest, MailboxResponse> MAILBOX =
            RpcMethod.of("shard.Mailbox", MailboxRequest.parser(), MailboxResponse.parser());
    public static final RpcMethod<ControlRequest, ControlResponse> CONTROL =
            RpcMethod.of("shard.Control", ControlRequest.parser(), ControlResponse.parser());
    public static final RpcMethod<GetShardMap, ShardMap> GET_SHARD_MAP =
            RpcMethod.of("shard.GetShardMap", GetShardMap.parser(), ShardMap.parser());

    private ShardMethods() {}
}
