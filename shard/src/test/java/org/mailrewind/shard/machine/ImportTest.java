package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.append;
import static org.mailrewind.shard.machine.Requests.createFolder;
import static org.mailrewind.shard.machine.Requests.expunge;
import static org.mailrewind.shard.machine.Requests.select;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Family;

/** What mailbox creation and imports write at each feature level. */
class ImportTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"RELEASE_0_1, 0", "RELEASE_0_2, 6"})
    void aNewMailboxSubscribesToItsPermanentFolders(FeatureLevel level, int expectedCount) throws IOException {
        try (TestShard shard = openShard(level)) {
            int count = shard.readMailbox(
                    mailbox -> mailbox.getFolders().listSubscriptions().size());
            assertThat(count).isEqualTo(expectedCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_1, 1", "RELEASE_0_2, 1800000000000000"})
    void anImportedUidValidityRaisesTheModseq(FeatureLevel level, long expectedModseq) throws IOException {
        try (TestShard shard = openShard(level)) {
            MailboxRequest.Builder request = createFolder("INBOX");
            request.getCreateFolderBuilder().setImportUidValidity(77);
            assertThat(shard.write(request).getFolder().getHighestModseq()).isEqualTo(expectedModseq);
        }
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_1, 0", "RELEASE_0_2, 1"})
    void aRepeatedImportRestoresAnExpungedMessage(FeatureLevel level, int expectedCount) throws IOException {
        try (TestShard shard = openShard(level)) {
            MailboxRequest.Builder request = append("INBOX", "a");
            request.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
            shard.write(request);
            shard.write(addFlags(select(TestShard.INBOX, UidSet.of(1)), "\\Deleted"));
            shard.write(expunge(select(TestShard.INBOX, UidSet.of(1))));
            shard.write(request);
            assertThat(shard.listMessages("INBOX")).hasSize(expectedCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_4, 1", "RELEASE_0_5, 2"})
    void aRepeatedImportRestoresAMarkedMessageOnce(FeatureLevel level, int expectedCount) throws IOException {
        try (TestShard shard = openShard(level)) {
            MailboxRequest.Builder request = append("INBOX", "a");
            request.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
            shard.write(request);
            shard.write(addFlags(select(TestShard.INBOX, UidSet.of(1)), "\\Deleted"));
            shard.write(request);
            shard.write(request);
            assertThat(shard.listMessages("INBOX")).hasSize(expectedCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aConfirmationStoresNoMessage(boolean wasImported) throws IOException {
        try (TestShard shard = openShard(FeatureLevel.RELEASE_0_5)) {
            MailboxRequest.Builder request = append("INBOX", "a");
            request.getAppendBuilder().getImportOptionsBuilder().setFingerprint(ByteString.copyFromUtf8("file"));
            if (wasImported) {
                shard.write(request);
                shard.write(addFlags(select(TestShard.INBOX, UidSet.of(1)), "\\Deleted"));
                shard.write(expunge(select(TestShard.INBOX, UidSet.of(1))));
            }
            request.getAppendBuilder().getImportOptionsBuilder().setConfirmOnly(true);
            shard.write(request);
            assertThat(shard.listMessages("INBOX")).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false, 1", "true, true, 1", "true, false, 2"})
    void aRepeatedImportRestoresAnEmailWithAPlaceholder(boolean isSalvaged, boolean isIntact, int expectedCount)
            throws IOException {
        MailboxRequest.Builder request = append("INBOX", "imported");
        request.getAppendBuilder()
                .getImportOptionsBuilder()
                .setFingerprint(ByteString.copyFromUtf8("file"))
                .setEmailDigest(ByteString.copyFrom(DigestUtils.sha256(
                        request.getAppend().getContent().getData().toByteArray())));
        try (TestShard shard = openShard(FeatureLevel.RELEASE_0_3)) {
            MailboxRequest.Builder firstRequest = request.clone();
            firstRequest.getAppendBuilder().setContent(Requests.createEmail(isIntact ? "imported" : "placeholder"));
            shard.write(firstRequest);
        }
        if (isSalvaged) {
            try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                    Database database = new Database(engine, directory);
                    WriteBuffer rows = database.openWriteBuffer()) {
                // Keys.LOST_CONTENT, with the highest email id that has a placeholder.
                rows.put(Family.META, new byte[] {'L'}, new byte[] {1});
                rows.commit();
            }
        }
        try (TestShard shard = new TestShard(directory, 32 << 20)) {
            shard.write(request);
            shard.write(request);
            assertThat(shard.listMessages("INBOX")).hasSize(expectedCount);
        }
    }

    private TestShard openShard(FeatureLevel level) throws IOException {
        TestShard shard = new TestShard(directory, 32 << 20);
        shard.featureLevel = level;
        shard.createMailbox(Requests.ADDRESS);
        return shard;
    }
}
