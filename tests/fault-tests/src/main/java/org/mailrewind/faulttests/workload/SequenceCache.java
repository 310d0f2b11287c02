package org.mailrewind.faulttests.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.history.Listing;

/** A selected folder as a client knows it from untagged responses, by sequence number. */
final class SequenceCache {
    /** An element is null until the header of a message that EXISTS announced has been fetched. */
    private final List<Listing.@Nullable Message> messages = new ArrayList<>();

    /** Returns whether {@code response} is about messages. */
    boolean applyResponse(ImapResponse response) {
        if (response.isNumbered("EXISTS")) {
            requireConsistent(response.parseNumber() >= messages.size(), response);
            messages.addAll(Collections.nCopies(response.parseNumber() - messages.size(), null));
        } else if (response.isNumbered("EXPUNGE")) {
            messages.remove(getIndex(response));
        } else if (response.isVanished()) {
            response.parseVanishedUids().forEach(uid -> removeUid(uid, response));
        } else if (response.hasFlags()) {
            int index = getIndex(response);
            Listing.Message cached = messages.get(index);
            if (response.hasHeader()) {
                requireConsistent(cached == null || cached.uid() == response.parseUid(), response);
                messages.set(index, response.parseMessage(false));
            } else if (cached != null) {
                messages.set(index, cached.withFlags(response.parseFlags()));
            }
        } else {
            return false;
        }
        return true;
    }

    boolean isComplete() {
        return !messages.contains(null);
    }

    /** Returns a lower bound on the UIDs of the messages that have not been fetched. */
    long getFirstUnfetchedUid() {
        long uid = 1;
        for (Listing.Message message : messages) {
            if (message == null) {
                break;
            }
            uid = message.uid() + 1;
        }
        return uid;
    }

    List<Listing.Message> listFetchedMessages() {
        return messages.stream().flatMap(Stream::ofNullable).toList();
    }

    /** Removes the message with {@code uid}, or else an unfetched one at the index where that UID belongs. */
    private void removeUid(long uid, ImapResponse response) {
        int candidateIndex = -1;
        for (int index = 0; index < messages.size(); index++) {
            Listing.Message message = messages.get(index);
            if (message != null && message.uid() > uid) {
                break;
            }
            candidateIndex = message == null || message.uid() == uid ? index : -1;
            if (message != null && message.uid() == uid) {
                break;
            }
        }
        requireConsistent(candidateIndex >= 0, response);
        messages.remove(candidateIndex);
    }

    private int getIndex(ImapResponse response) {
        int number = response.parseNumber();
        requireConsistent(number >= 1 && number <= messages.size(), response);
        return number - 1;
    }

    private void requireConsistent(boolean consistent, ImapResponse response) {
        if (!consistent) {
            throw new ViolationException(
                    Promise.CLIENT_CACHE_CONVERGES, response + " contradicts the session's messages " + messages);
        }
    }
}
