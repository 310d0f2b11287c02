package org.mailrewind.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.ScriptForm;
import org.mailrewind.bench.undo.IncidentOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code bench export}. */
@Command(
        name = "export",
        sortOptions = false,
        description = "Write an incident's passwd file and its two Sieve scripts, to set up another mail server.")
final class ExportCommand extends MeasurementCommand {
    @Mixin
    private IncidentOptions options = new IncidentOptions();

    @Parameters(paramLabel = "DIRECTORY", description = "Receives passwd, faulty.sieve and repaired.sieve.")
    private Path directory = Path.of(".");

    @Override
    public Integer call() throws IOException {
        Incident incident = convertOptions(options::toIncident);
        Files.createDirectories(directory);
        Files.writeString(directory.resolve("passwd"), Incident.buildPasswdFile(incident.listAddresses().stream()));
        Files.writeString(directory.resolve("faulty.sieve"), Filter.FAULTY.buildScript(incident, ScriptForm.EDITED));
        Files.writeString(
                directory.resolve("repaired.sieve"), Filter.REPAIRED.buildScript(incident, ScriptForm.EDITED));
        printResult(
                Map.of("mailboxes", incident.mailboxCount()),
                "Wrote " + incident.mailboxCount() + " mailboxes and both filters to " + directory);
        return 0;
    }
}
