package org.mailrewind.coordinator.node;

import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.rpc.NodeAddress;

/**
 * One of the storage nodes with which a cluster is created.
 *
 * @param zone a failure domain, or empty
 */
public record InitialNode(String name, NodeAddress rpcAddress, String zone) {
    NodeDescription toDescription() {
        return NodeDescription.newBuilder()
                .setName(name)
                .setRpcAddress(rpcAddress.toString())
                .setZone(zone)
                .build();
    }
}
