package org.mailrewind.coordinator.state;

import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;

/** Creates the exceptions with which a command is refused. A refused command changes nothing. */
final class Refusals {
    private Refusals() {}

    /** The command is wrong in every state. */
    static RefusedException createInvalidArgument(String message) {
        return new RefusedException(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, message);
    }

    /** The command is not legal in the present state. */
    static RefusedException createConflict(String message) {
        return new RefusedException(FailureCode.FAILURE_CODE_NOT_PERMITTED, message);
    }
}
