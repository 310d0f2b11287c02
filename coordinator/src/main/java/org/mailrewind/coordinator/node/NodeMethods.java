package org.mailrewind.coordinator.node;

import java.time.Duration;
import org.mailrewind.coordinator.proto.AcceptSingleCopyRequest;
import org.mailrewind.coordinator.proto.AcceptSingleCopyResponse;
import org.mailrewind.coordinator.proto.ClockRequest;
import org.mailrewind.coordinator.proto.ClockResponse;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.DiscardHistoryRequest;
import org.mailrewind.coordinator.proto.DiscardHistoryResponse;
import org.mailrewind.coordinator.proto.ForceRecoverRequest;
import org.mailrewind.coordinator.proto.ForceRecoverResponse;
import org.mailrewind.coordinator.proto.HeartbeatResponse;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.ResumeRequest;
import org.mailrewind.coordinator.proto.ResumeResponse;
import org.mailrewind.coordinator.proto.StatusRequest;
import org.mailrewind.coordinator.proto.StatusResponse;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.TrafficClass;

/** The cluster-management methods that every storage node serves. */
public final class NodeMethods {
    /** A node without the coordinator's leader answers {@code NOT_LEADER}. */
    public static final RpcMethod<CoordinatorRequest, CoordinatorResponse> COORDINATOR =
            RpcMethod.of("coordinator.Call", CoordinatorRequest.parser(), CoordinatorResponse.parser());

    public static final RpcMethod<NodeReport, HeartbeatResponse> HEARTBEAT =
            RpcMethod.of("node.Heartbeat", NodeReport.parser(), HeartbeatResponse.parser());
    public static final RpcMethod<TopologyRequest, TopologyResponse> GET_TOPOLOGY =
            RpcMethod.of("node.GetTopology", TopologyRequest.parser(), TopologyResponse.parser());
    public static final RpcMethod<StatusRequest, StatusResponse> GET_STATUS = RpcMethod.of(
                    "node.GetStatus", StatusRequest.parser(), StatusResponse.parser())
            .withTrafficClass(TrafficClass.CONTROL);
    public static final RpcMethod<ForceRecoverRequest, ForceRecoverResponse> FORCE_RECOVER =
            RpcMethod.of("node.ForceRecover", ForceRecoverRequest.parser(), ForceRecoverResponse.parser());

    public static final RpcMethod<DiscardHistoryRequest, DiscardHistoryResponse> DISCARD_HISTORY =
            RpcMethod.of("node.DiscardHistory", DiscardHistoryRequest.parser(), DiscardHistoryResponse.parser());

    public static final RpcMethod<AcceptSingleCopyRequest, AcceptSingleCopyResponse> ACCEPT_SINGLE_COPY =
            RpcMethod.of("node.AcceptSingleCopy", AcceptSingleCopyRequest.parser(), AcceptSingleCopyResponse.parser());

    static final RpcMethod<ClockRequest, ClockResponse> GET_CLOCK = RpcMethod.of(
                    "node.GetClock", ClockRequest.parser(), ClockResponse.parser())
            .withTrafficClass(TrafficClass.CONTROL);

    public static final RpcMethod<ResumeRequest, ResumeResponse> RESUME =
            RpcMethod.of("node.Resume", ResumeRequest.parser(), ResumeResponse.parser());

    static final long HEARTBEAT_INTERVAL_MS = 500;
    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private NodeMethods() {}
}
