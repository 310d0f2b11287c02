package org.mailrewind.admin.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.rpc.RpcException;

/** An error response. Its message names the cause and the next step. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The response's {@code code}, in lower case, and its HTTP status. */
    public enum Code {
        INVALID_ARGUMENT(400),
        UNAUTHENTICATED(401),
        FORBIDDEN(403),
        NOT_FOUND(404),
        CONFLICT(409),
        TOO_LARGE(413),
        INTERNAL(500),
        UNAVAILABLE(503);

        private final int status;

        Code(int status) {
            this.status = status;
        }
    }

    private final Code code;
    private final ObjectNode body;

    public ApiException(Code code, String message) {
        super(message, null, false, false);
        this.code = code;
        this.body = Json.createObject()
                .put("error", message)
                .put("code", code.name().toLowerCase(Locale.ROOT));
    }

    public static ApiException invalid(String message) {
        return new ApiException(Code.INVALID_ARGUMENT, message);
    }

    public static ApiException notFound(String message) {
        return new ApiException(Code.NOT_FOUND, message);
    }

    /** Adds a field to the response. */
    public ApiException with(String field, int value) {
        body.put(field, value);
        return this;
    }

    /** Classifies whatever a handler has thrown. An {@link IllegalArgumentException} is a value that failed to parse. */
    static ApiException classify(Throwable error) {
        String message = String.valueOf(error.getMessage());
        return switch (error) {
            case ApiException known -> known;
            case CompletionException wrapper
            when wrapper.getCause() != null -> classify(requireNonNull(wrapper.getCause()));
            case RefusedException refusal -> new ApiException(toCode(refusal.getCode()), message);
            case UnavailableException _, OverloadedException _, RpcException _ ->
                new ApiException(Code.UNAVAILABLE, message);
            case InterruptedException _ -> new ApiException(Code.UNAVAILABLE, "the client has closed its connection");
            case IllegalArgumentException _ -> invalid(message);
            default ->
                new ApiException(Code.INTERNAL, "internal error (" + error + "); this node's log has the details");
        };
    }

    Code getCode() {
        return code;
    }

    Response toResponse() {
        return Response.ofJson(code.status, body);
    }

    private static Code toCode(FailureCode failure) {
        return switch (failure) {
            case FAILURE_CODE_NOT_LEADER,
                    FAILURE_CODE_OVERLOADED,
                    FAILURE_CODE_DISK_FULL,
                    FAILURE_CODE_OUTCOME_UNKNOWN -> Code.UNAVAILABLE;
            case FAILURE_CODE_NO_SUCH_MAILBOX,
                    FAILURE_CODE_NO_SUCH_FOLDER,
                    FAILURE_CODE_NO_SUCH_SCRIPT,
                    FAILURE_CODE_NO_SUCH_DESTINATION,
                    FAILURE_CODE_NO_SUCH_EMAIL -> Code.NOT_FOUND;
            case FAILURE_CODE_ALREADY_EXISTS,
                    FAILURE_CODE_NOT_PERMITTED,
                    FAILURE_CODE_OVER_QUOTA,
                    FAILURE_CODE_POINT_UNAVAILABLE -> Code.CONFLICT;
            case FAILURE_CODE_LIMIT_EXCEEDED, FAILURE_CODE_INVALID_ARGUMENT -> Code.INVALID_ARGUMENT;
            case FAILURE_CODE_INTERNAL, FAILURE_CODE_DAMAGED_EMAIL, UNRECOGNIZED -> Code.INTERNAL;
        };
    }
}
