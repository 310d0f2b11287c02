package org.mailrewind.model;

import java.util.List;

/** Learns what {@link VerbApplier} decided, beyond the changes of state. */
public interface RuleListener {
    /** A delivery created one message in each of these folders. A duplicate causes no call. */
    default void onDelivered(List<String> folders) {}

    /** Rule 2 reinstated a missing message. */
    default void onReinstated(MessageId id) {}

    /** Rule 3 returned a message from Junk or Trash. */
    default void onReturnedByFlagging(MessageId id) {}

    /** Rule 6 counts a displaced message as opened. */
    default void onOpened(MessageId id) {}

    /** Rule 6 skipped a protected message. */
    default void onProtected(MessageId id) {}

    /** Rule 6, 7 or 10 kept a message that the verb removed live. */
    default void onRemovalRefused(MessageId id) {}
}
