package org.mailrewind.coordinator.node;

import java.util.Objects;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;

/** The part of a {@link NodeReport} that does not depend on the node's role. */
final class NodeReports {
    private static final String VERSION =
            Objects.requireNonNullElse(NodeReports.class.getPackage().getImplementationVersion(), "(unpackaged)");

    private NodeReports() {}

    static NodeReport.Builder startReport(
            NodeDescription description, Topology topology, SlowNodes slowNodes, long clockMs) {
        NodeReport.Builder report = NodeReport.newBuilder()
                .setDescription(description)
                .setEpoch(topology.getEpoch())
                .setClockMs(clockMs)
                .setVersion(VERSION)
                .setSupportedFeatureLevel(FeatureLevel.LATEST.getNumber());
        slowNodes.findOwnSlowness().ifPresent(report::setSlowness);
        return report;
    }
}
