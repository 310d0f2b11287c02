package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.proto.HeartbeatRequest;
import org.mailrewind.raft.proto.HeartbeatResponse;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.proto.VerifyCheckpointRequest;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.TrafficClass;

/** The RPC methods of the Raft layer: the library's messages, and those of {@code raft.proto}. */
public final class LibraryProtocol {
    public static final RpcMethod<AppendEntriesRequest, AppendEntriesResponse> APPEND_ENTRIES = new RpcMethod<>(
            "raft.AppendEntries",
            AppendEntriesRequest.parser(),
            new NonMergingParser<>(AppendEntriesResponse.parser(), AppendEntriesResponse.ERRORRESPONSE_FIELD_NUMBER),
            TrafficClass.REPLICATION);
    public static final RpcMethod<RequestVoteRequest, RequestVoteResponse> REQUEST_VOTE = new RpcMethod<>(
            "raft.RequestVote",
            RequestVoteRequest.parser(),
            new NonMergingParser<>(RequestVoteResponse.parser(), RequestVoteResponse.ERRORRESPONSE_FIELD_NUMBER),
            TrafficClass.CONTROL);
    public static final RpcMethod<TimeoutNowRequest, TimeoutNowResponse> TIMEOUT_NOW = new RpcMethod<>(
            "raft.TimeoutNow",
            TimeoutNowRequest.parser(),
            new NonMergingParser<>(TimeoutNowResponse.parser(), TimeoutNowResponse.ERRORRESPONSE_FIELD_NUMBER),
            TrafficClass.CONTROL);
    public static final RpcMethod<InstallSnapshotRequest, InstallSnapshotResponse> INSTALL_CHECKPOINT = new RpcMethod<>(
            "raft.InstallCheckpoint",
            new NonMergingParser<>(InstallSnapshotRequest.parser(), InstallSnapshotRequest.META_FIELD_NUMBER),
            new NonMergingParser<>(
                    InstallSnapshotResponse.parser(), InstallSnapshotResponse.ERRORRESPONSE_FIELD_NUMBER),
            TrafficClass.BULK);
    public static final RpcMethod<GetFileRequest, GetFileResponse> GET_FILE = new RpcMethod<>(
            "raft.GetFile",
            GetFileRequest.parser(),
            new NonMergingParser<>(GetFileResponse.parser(), GetFileResponse.ERRORRESPONSE_FIELD_NUMBER),
            TrafficClass.BULK);
    public static final RpcMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT = new RpcMethod<>(
            "raft.Heartbeat", HeartbeatRequest.parser(), HeartbeatResponse.parser(), TrafficClass.CONTROL);
    public static final RpcMethod<ProbeRequest, ProbeResponse> PROBE =
            new RpcMethod<>("raft.Probe", ProbeRequest.parser(), ProbeResponse.parser(), TrafficClass.CONTROL);
    public static final RpcMethod<VerifyCheckpointRequest, Empty> VERIFY_CHECKPOINT = new RpcMethod<>(
            "raft.VerifyCheckpoint", VerifyCheckpointRequest.parser(), Empty.parser(), TrafficClass.CONTROL);

    private LibraryProtocol() {}

    public static ErrorResponse createError(RaftError error, String message) {
        return ErrorResponse.newBuilder()
                .setErrorCode(error.getNumber())
                .setErrorMsg(message)
                .build();
    }

    /** Returns {@code response} as the method's response type; an error goes into the field reserved for it. */
    public static <R extends Message> R toResponse(Message response, Class<R> type) {
        if (type.isInstance(response)) {
            return type.cast(response);
        }
        ErrorResponse error = (ErrorResponse) response;
        Message.Builder builder;
        if (type == AppendEntriesResponse.class) {
            builder = AppendEntriesResponse.newBuilder()
                    .setTerm(0)
                    .setSuccess(false)
                    .setErrorResponse(error);
        } else if (type == RequestVoteResponse.class) {
            builder = RequestVoteResponse.newBuilder()
                    .setTerm(0)
                    .setGranted(false)
                    .setErrorResponse(error);
        } else if (type == TimeoutNowResponse.class) {
            builder =
                    TimeoutNowResponse.newBuilder().setTerm(0).setSuccess(false).setErrorResponse(error);
        } else if (type == InstallSnapshotResponse.class) {
            builder = InstallSnapshotResponse.newBuilder()
                    .setTerm(0)
                    .setSuccess(false)
                    .setErrorResponse(error);
        } else {
            builder = GetFileResponse.newBuilder()
                    .setEof(false)
                    .setData(ByteString.EMPTY)
                    .setErrorResponse(error);
        }
        return type.cast(builder.build());
    }

    /** Returns the callback through which the library answers a request later. */
    public static RpcRequestClosure createClosure(Consumer<Message> responseConsumer) {
        return new RpcRequestClosure(new RpcContext() {
            @Override
            public void sendResponse(Object response) {
                responseConsumer.accept((Message) response);
            }

            @Override
            public @Nullable Connection getConnection() {
                return null;
            }

            @Override
            public String getRemoteAddress() {
                return "";
            }
        });
    }
}
