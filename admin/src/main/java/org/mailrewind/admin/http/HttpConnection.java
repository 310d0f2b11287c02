package org.mailrewind.admin.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Protocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one connection, a request at a time. It buffers a body only after the router has admitted the request. */
public final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int IDLE_TIMEOUT_SECONDS = 120;
    private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** A client that has closed its side may still read, as {@code nc} does, but more often it has left. */
    private static final int HALF_CLOSED_QUERY_TIMEOUT_MS = 1000;

    /** Keeps a long poll from delaying the node's shutdown. A client can repeat a query on any node. */
    private static final int DRAIN_QUERY_TIMEOUT_MS = 3000;

    /** Trusted Types without a policy make the browser refuse to parse any string as markup or script. */
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                    + " require-trusted-types-for 'script'; trusted-types 'none'";

    private final Router router;
    private final String clientAddress;
    /** Covers the current request, from the first byte of its body until its response has been sent. */
    private final MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(HttpConnection.class);

    private Router.Admission admission = createRefusal(ApiException.invalid("the request has no head"));
    private ByteString body = ByteString.EMPTY;
    private boolean refused;
    /** True from a request's head until its response has been written. */
    private boolean requestInProgress;

    private @Nullable Thread executingThread;
    private boolean closing;
    private boolean inputEnded;

    private HttpConnection(Router router, String clientAddress) {
        this.router = router;
        this.clientAddress = clientAddress;
    }

    public static void install(Connection connection, Router router) {
        connection.getChannel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        connection
                .getChannel()
                .pipeline()
                .addLast(
                        new IdleStateHandler(true, 0, 0, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS),
                        new HttpServerCodec(MAX_REQUEST_LINE_BYTES, MAX_HEADER_BYTES, MAX_CHUNK_BYTES),
                        new FlowControlHandler(),
                        new HttpServerKeepAliveHandler(),
                        new HttpServerExpectContinueHandler(),
                        new HttpConnection(router, connection.getClientAddress().getHostAddress()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            closing = true;
            send(
                    context,
                    ApiException.invalid("the request is not valid HTTP, or its head is too long")
                            .toResponse());
            return;
        }
        if (message instanceof HttpRequest head) {
            receiveHead(head);
        }
        if (message instanceof HttpContent content && !refused) {
            receiveContent(content.content());
        }
        if (message instanceof LastHttpContent) {
            startExecution(context);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        closing |= event == Protocol.Event.DRAIN;
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            handleEndOfInput(context);
        } else if (event == Protocol.Event.DRAIN && requestInProgress && !refused) {
            if (admission.isQuery()) {
                context.executor().schedule(() -> context.close(), DRAIN_QUERY_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            }
        } else if (executingThread == null && (closing || event instanceof IdleStateEvent)) {
            context.close();
        }
    }

    /** A change runs to its end, because an interrupt could leave it half made. */
    private void handleEndOfInput(ChannelHandlerContext context) {
        Thread thread = executingThread;
        if (thread != null && admission.isQuery()) {
            context.executor().schedule(thread::interrupt, HALF_CLOSED_QUERY_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        } else if (context.channel().config().isAutoRead()) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (executingThread == null) {
            memory.close();
        } else if (admission.isQuery()) {
            executingThread.interrupt();
        }
        context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The message of a TLS error can hold the received bytes, and so a token.
        LOG.debug(
                "Closing the admin connection from {}: {}",
                clientAddress,
                cause.getClass().getName());
        context.close();
    }

    private void receiveHead(HttpRequest head) {
        requestInProgress = true;
        try {
            admission = router.admit(head, clientAddress);
            refused = false;
        } catch (ApiException | IllegalArgumentException e) {
            refuse(ApiException.classify(e));
        }
    }

    private void receiveContent(ByteBuf content) {
        long bodyBytes = (long) body.size() + content.readableBytes();
        // A handler copies the body once, as one array or as the text of a tree.
        long requiredBytes = 2 * bodyBytes + Json.estimateTreeBytes(bodyBytes);
        if (bodyBytes > admission.maxBodyBytes()) {
            refuse(new ApiException(
                    ApiException.Code.TOO_LARGE, "the body exceeds " + admission.maxBodyBytes() + " bytes"));
        } else if (bodyBytes > 0 && !memory.tryCover(requiredBytes)) {
            refuse(new ApiException(
                    ApiException.Code.UNAVAILABLE, "the node has no free memory for the request's body; try again"));
        } else {
            body = body.concat(ByteString.copyFrom(content.nioBuffer()));
        }
    }

    /** Discards the rest of the body before answering, because a client that is still sending would miss the answer. */
    private void refuse(ApiException error) {
        refused = true;
        memory.close();
        body = ByteString.EMPTY;
        admission = createRefusal(error);
    }

    private void startExecution(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(false);
        // One read, from before the FlowControlHandler, notices a client that leaves without releasing its next
        // request.
        context.pipeline().context(FlowControlHandler.class).read();
        var execution = admission.execution();
        ByteString received = body;
        body = ByteString.EMPTY;
        CompletableFuture.supplyAsync(
                        () -> execution.apply(received, memory),
                        task -> executingThread = Thread.startVirtualThread(task))
                .exceptionally(error -> ApiException.classify(error).toResponse())
                .thenAcceptAsync(response -> send(context, response), context.executor());
    }

    private void send(ChannelHandlerContext context, Response response) {
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(
                        response.body().asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().size())
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set("X-Content-Type-Options", "nosniff");
        if (message.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        HttpUtil.setKeepAlive(message, !closing);
        executingThread = null;
        context.writeAndFlush(message).addListener(_ -> {
            memory.close();
            requestInProgress = false;
            if (closing) {
                context.close();
            } else {
                context.channel().config().setAutoRead(true);
                if (inputEnded) {
                    handleEndOfInput(context);
                }
            }
        });
    }

    private static Router.Admission createRefusal(ApiException error) {
        return new Router.Admission(0, false, (_, _) -> error.toResponse());
    }
}
