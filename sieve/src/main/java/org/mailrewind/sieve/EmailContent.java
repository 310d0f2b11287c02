package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.AbridgedEmail;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.MimePart;

/** The body of the email that a run filters. It is read, parsed and decoded on first use. */
final class EmailContent {
    private final SieveInput input;
    private final DecodingVersion version;
    private final LongConsumer memory;
    private long memoryBytes;
    private @Nullable AbridgedEmail abridged;
    private @Nullable ByteBuffer wholeEmail;
    private @Nullable List<MimePart> wholeParts;
    private @Nullable Map<MimePart, ByteRange> textsByPart;

    EmailContent(SieveInput input, DecodingVersion version, LongConsumer memory) {
        this.input = input;
        this.version = version;
        this.memory = memory;
    }

    /** RFC 5173 section 4: no body test holds for an email without the blank line after its header. */
    boolean lacksBody(ByteBuffer email) {
        return version.isAtLeast(DecodingVersion.RELEASE_0_3) && !HeaderBlock.hasBody(email);
    }

    ByteBuffer getWholeEmail() {
        if (wholeEmail == null) {
            addMemoryForEmail();
            wholeEmail = input.email().readWhole();
        }
        return wholeEmail;
    }

    private List<MimePart> getWholeParts() {
        if (wholeParts == null) {
            wholeParts = parseEmail(getWholeEmail()).flatten();
        }
        return wholeParts;
    }

    /** Returns the email's MIME parts. Only the leaves for which {@code isNeeded} is true are sure to have their bodies. */
    List<MimePart> getBodyParts(Predicate<MimePart> isNeeded) {
        List<MimePart> parts = getParts(isNeeded);
        return lacksBody(parts.getFirst().getHeaderBytes()) ? List.of() : parts;
    }

    private List<MimePart> getParts(Predicate<MimePart> isNeeded) {
        if (wholeParts != null) {
            return wholeParts;
        }
        if (abridged != null) {
            return abridged.isCompleteFor(isNeeded) ? abridged.getParts() : getWholeParts();
        }
        long startBytes = memoryBytes;
        if (tryReadAbridged(isNeeded)) {
            return getParts(isNeeded);
        }
        addMemory(startBytes - memoryBytes);
        return getWholeParts();
    }

    /** Keeps the abridged email only if it has the needed parts. */
    private boolean tryReadAbridged(Predicate<MimePart> isNeeded) {
        addMemoryForEmail();
        AbridgedEmail email = input.email().readAbridged(this::parseEmail);
        abridged = email.isCompleteFor(isNeeded) ? email : null;
        return abridged != null;
    }

    /** The buffer is copied whenever it grows. */
    private void addMemoryForEmail() {
        addMemory(2 * input.sizeBytes());
        addMemory(-input.sizeBytes());
    }

    private MimePart parseEmail(ByteBuffer email) {
        return MimePart.parseMetered(email, version, this::addMemory);
    }

    /** Body transforms that select the same part share one copy of its text. */
    ByteRange getText(MimePart part) {
        if (textsByPart == null) {
            textsByPart = new HashMap<>();
        }
        return textsByPart.computeIfAbsent(part, key -> key.decodeText(this::addMemory));
    }

    private void addMemory(long deltaBytes) {
        memoryBytes += deltaBytes;
        memory.accept(deltaBytes);
    }
}
