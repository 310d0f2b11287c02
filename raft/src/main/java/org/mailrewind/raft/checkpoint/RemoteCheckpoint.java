package org.mailrewind.raft.checkpoint;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.rpc.RaftClientService;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.zip.CRC32C;
import org.mailrewind.raft.jraft.LibrarySetup;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.rpc.NodeAddress;

/** Reads the files of the checkpoint that a leader offers. One thread reads, and any may cancel. */
final class RemoteCheckpoint {
    private static final int CHUNK_BYTES = LibrarySetup.TRANSFER_CHUNK_BYTES;

    /** The leader's disk, the network and the local disk then work at the same time. */
    private static final int MAX_CHUNKS_IN_FLIGHT = 4;

    /** Bounds the dirty pages behind which a sync of the log may wait. */
    private static final int CHUNKS_PER_SYNC = 4;

    /** It includes the wait for {@code TransferThrottle}. The transport detects a silent peer much sooner. */
    private static final Duration CHUNK_TIMEOUT = Duration.ofMinutes(2);

    /** The leader or the network has failed, or the download is cancelled. */
    static final class TransferException extends Exception {
        private static final long serialVersionUID = 1;

        TransferException(String message) {
            super(message);
        }
    }

    private final RaftClientService client;
    private final Endpoint leader;
    private final long readerId;
    private volatile CompletableFuture<GetFileResponse> awaitedChunk = new CompletableFuture<>();
    private volatile boolean cancelled;

    /** @param uri {@code remote://HOST:PORT/READER_ID} */
    RemoteCheckpoint(String uri, RaftClientService client) {
        this.client = client;
        int separator = uri.lastIndexOf('/');
        String address = uri.substring(Snapshot.REMOTE_SNAPSHOT_URI_SCHEME.length(), separator);
        leader = Membership.toPeerId(NodeAddress.parse(address)).getEndpoint();
        readerId = Long.parseLong(uri.substring(separator + 1));
    }

    void cancel() {
        cancelled = true;
        awaitedChunk.completeExceptionally(new TransferException("cancelled"));
    }

    boolean isCancelled() {
        return cancelled;
    }

    void checkNotCancelled() throws TransferException {
        if (cancelled) {
            throw new TransferException("cancelled");
        }
    }

    /** Reads a small file of unknown size. */
    ByteString readFile(String name) throws TransferException {
        ByteString content = ByteString.EMPTY;
        GetFileResponse chunk;
        do {
            chunk = awaitChunk(requestChunk(name, content.size()));
            content = content.concat(chunk.getData());
        } while (!chunk.getEof());
        return content;
    }

    /**
     * Copies the bytes from {@code start} to {@code end} exclusive to the same offsets of {@code target}. Returns the
     * checksum of what the leader has sent, which is less if its file is truncated.
     */
    FileChecksum copyRange(String name, long start, long end, FileChannel target)
            throws IOException, TransferException {
        Queue<CompletableFuture<GetFileResponse>> chunks = new ArrayDeque<>();
        CRC32C checksum = new CRC32C();
        long requestedOffset = start;
        int chunkCount = 0;
        target.position(start);
        for (long offset = start; offset < end; offset += CHUNK_BYTES) {
            for (; requestedOffset < end && chunks.size() < MAX_CHUNKS_IN_FLIGHT; requestedOffset += CHUNK_BYTES) {
                chunks.add(requestChunk(name, requestedOffset));
            }
            ByteString data = awaitChunk(chunks.remove()).getData();
            ByteBuffer bytes =
                    data.substring(0, Math.clamp(end - offset, 0, data.size())).asReadOnlyByteBuffer();
            checksum.update(bytes.duplicate());
            while (bytes.hasRemaining()) {
                target.write(bytes);
            }
            if (++chunkCount % CHUNKS_PER_SYNC == 0) {
                target.force(false);
            }
        }
        return new FileChecksum(target.position() - start, (int) checksum.getValue());
    }

    private CompletableFuture<GetFileResponse> requestChunk(String name, long offset) {
        CompletableFuture<GetFileResponse> result = new CompletableFuture<>();
        GetFileRequest request = GetFileRequest.newBuilder()
                .setReaderId(readerId)
                .setFilename(name)
                .setOffset(offset)
                .setCount(CHUNK_BYTES)
                .build();
        var _ = client.getFile(leader, request, (int) CHUNK_TIMEOUT.toMillis(), new RpcResponseClosureAdapter<>() {
            @Override
            public void run(Status status) {
                if (status.isOk()) {
                    result.complete(getResponse());
                } else {
                    result.completeExceptionally(new TransferException(name + ": " + status));
                }
            }
        });
        return result;
    }

    private GetFileResponse awaitChunk(CompletableFuture<GetFileResponse> chunk) throws TransferException {
        awaitedChunk = chunk;
        checkNotCancelled();
        try {
            return chunk.join();
        } catch (CompletionException e) {
            throw new TransferException(String.valueOf(e.getMessage()));
        }
    }
}
