package org.mailrewind.imap.session;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.proto.FetchMessagesOrBuilder;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.model.MemoryBudget;

/**
 * Sizes and accounts for the pages of messages that one session holds. A client decides how long they are held, so all
 * sessions are one owner in the budget. Pages shrink as that owner's share fills, and the smallest are never refused:
 * stalled clients make a fetch slower, but do not stop it.
 */
public final class PageMemory implements AutoCloseable {
    public static final int MIN_PAGE_BYTES = 32 * 1024;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** The first page, the current one, and those that {@link ReadAhead} has requested. */
    private static final int READ_AHEAD_PAGE_COUNT = 5;

    private static final int MESSAGE_OVERHEAD_BYTES = 128;

    private final MemoryAccount account = new MemoryAccount(PageMemory.class);
    private @Nullable CompletableFuture<Void> responseConsumed;

    /** Whether pages are so small that memory is worth taking from clients that have stopped reading. */
    public static boolean isScarce() {
        return choosePageBytes() == MIN_PAGE_BYTES;
    }

    /** Returns the {@code max_page_bytes} of a fetch that starts now. */
    public static int choosePageBytes() {
        return Math.clamp(
                MemoryBudget.PROCESS.getSpareBytes(PageMemory.class) / READ_AHEAD_PAGE_COUNT,
                MIN_PAGE_BYTES,
                MAX_PAGE_BYTES);
    }

    /** Reserves memory for a piece of an email, which may have {@link #MIN_PAGE_BYTES} even if less is granted. */
    public static MemoryBudget.Reservation reservePiece(int remainingBytes) {
        return MemoryBudget.PROCESS.reserveSpare(PageMemory.class, Math.min(remainingBytes, MAX_PAGE_BYTES));
    }

    /**
     * Covers a page that has arrived, until the command ends. Admission control bounds the pages that are on their way.
     *
     * @throws OverloadedException if the budget has been spent since the page's size was chosen
     */
    public void holdPage(FetchMessagesOrBuilder request, List<MessageInfo> page, boolean lastPage) {
        if (request.getMaxPageBytes() == MIN_PAGE_BYTES) {
            return;
        }
        long pageBytes = 0;
        for (MessageInfo message : page) {
            pageBytes += MESSAGE_OVERHEAD_BYTES + message.getSerializedSize();
        }
        account.raiseTo(lastPage ? pageBytes : pageBytes * READ_AHEAD_PAGE_COUNT);
    }

    /** Returns the second argument of {@link MailboxClient#callPaced}. A new request ends the previous response's use. */
    CompletableFuture<Void> beginRequest() {
        markResponseConsumed();
        responseConsumed = new CompletableFuture<>();
        return responseConsumed;
    }

    public void markResponseConsumed() {
        if (responseConsumed != null) {
            responseConsumed.complete(null);
            responseConsumed = null;
        }
    }

    @Override
    public void close() {
        markResponseConsumed();
        account.close();
    }
}
