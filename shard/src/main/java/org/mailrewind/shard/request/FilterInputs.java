package org.mailrewind.shard.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.Sha256;
import org.mailrewind.shard.filter.UserProgram;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.sieve.SieveScript;

/** What the filters can observe of a delivery. Two attempts with the same digest differ only in header fields that no filter reads. */
final class FilterInputs {
    /** The first two decide how the body is decoded. The others keep a new email from getting the time of an earlier one's run. */
    private static final List<String> ALWAYS_INCLUDED_FIELDS =
            List.of("Content-Type", "Content-Transfer-Encoding", "Message-ID", "Subject", "Date");

    private final MessageDigest digest = Sha256.createDigest();
    private final SieveScript siteScript;
    private final @Nullable UserProgram userProgram;

    FilterInputs(SieveScript siteScript, @Nullable UserProgram userProgram) {
        this.siteScript = siteScript;
        this.userProgram = userProgram;
    }

    /** Reads the whole email. The result is empty if the filters would see only a part of its header. */
    ByteString computeDigest(DeliverEmail deliver, IncomingEmail email) {
        if (email.getHeader().length >= SieveScript.MAX_HEADER_BYTES) {
            return ByteString.EMPTY;
        }
        addValue(deliver.getEnvelope().toByteArray());
        long sizeBytes = IncomingEmail.getSizeBytes(deliver.getContent());
        LongStream.concat(
                        siteScript.streamTestedSizes(),
                        userProgram == null ? LongStream.empty() : userProgram.streamTestedSizes())
                .forEach(testedBytes -> digest.update((byte) Long.compare(sizeBytes, testedBytes)));
        addHeader(HeaderBlock.of(email.getHeader()));
        addValue(new byte[0]);
        email.addBodyTo(digest);
        return ByteString.copyFrom(digest.digest());
    }

    private void addHeader(HeaderBlock header) {
        boolean includesReceived = mayReadField("Received") || header.findMessageId() == null;
        boolean isOwnTrace = true;
        for (HeaderCursor cursor = header.openCursor(); cursor.advance(); ) {
            HeaderField field = cursor.getField();
            if (field.hasName("Received")) {
                // The check for forwarding loops reads only the positions of these fields.
                addValue(
                        includesReceived
                                ? isOwnTrace ? removeDate(field) : field.getRawBytes()
                                : "Received".getBytes(UTF_8));
                isOwnTrace = false;
            } else if (ALWAYS_INCLUDED_FIELDS.stream().anyMatch(field::hasName) || mayReadField(field.getName())) {
                addValue(field.getRawBytes());
            }
        }
    }

    /** A retry is filtered as of the time of its first attempt. */
    private static byte[] removeDate(HeaderField received) {
        String text = new String(received.getRawBytes(), ISO_8859_1);
        return text.substring(0, text.contains(";") ? text.lastIndexOf(';') : text.length())
                .getBytes(ISO_8859_1);
    }

    boolean mayReadField(String name) {
        return siteScript.mayReadField(name) || (userProgram != null && userProgram.mayReadField(name));
    }

    private void addValue(byte[] value) {
        digest.update((value.length + ":").getBytes(UTF_8));
        digest.update(value);
    }
}
