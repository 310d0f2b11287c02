package org.mailrewind.bench.undo;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;

/**
 * What one partition knows of a loaded incident, which a file carries from one phase to the next.
 *
 * @param rewindPoint the activation of the faulty filter; only the first partition knows it
 */
public record IncidentRecord(
        Incident incident, Partition partition, String rewindPoint, int undoCount, List<MailboxRecord> mailboxes)
        implements Serializable {
    private static final ObjectInputFilter PERMITTED_CLASSES = ObjectInputFilter.Config.createFilter(
            "org.mailrewind.bench.**;it.unimi.dsi.fastutil.**;java.lang.*;java.util.*;!*");

    public static IncidentRecord read(Path file) throws IOException {
        try (ObjectInputStream input = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            input.setObjectInputFilter(PERMITTED_CLASSES);
            return (IncidentRecord) input.readObject();
        } catch (IOException | ClassNotFoundException | ClassCastException e) {
            throw new IOException("Cannot read the record " + file + " (" + e + "). Create it with --phase load.", e);
        }
    }

    /** Replaces the file atomically. */
    public void write(Path file) throws IOException {
        Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
        try (ObjectOutputStream output =
                new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(temporary)))) {
            output.writeObject(this);
        }
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Undos alternate between the filters, so each has the same amount to change. */
    Filter getNextRepair() {
        return undoCount % 2 == 0 ? Filter.REPAIRED : Filter.FAULTY;
    }

    IncidentRecord countUndo() {
        return new IncidentRecord(incident, partition, rewindPoint, undoCount + 1, mailboxes);
    }
}
