package org.mailrewind.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.server.config.ClientConfiguration;
import org.mailrewind.server.config.ConfigurationReference;
import org.mailrewind.server.config.NodeConfiguration;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Generates the end of each reference page from the source, and checks that the committed page is current. */
class ReferenceDocumentsTest {
    private static final String MARKER =
            "<!-- The rest is generated: mvn test -pl cli -am -Dtest=ReferenceDocumentsTest -DupdateDocuments -->\n";

    @Test
    void theCommandReferenceIsCurrent() throws IOException {
        CommandLine root = RootCommand.createCommandLine();
        StringBuilder text = new StringBuilder("\n## Options of every command\n"
                + renderArguments(root.getCommandSpec().args()));
        for (CommandLine group : root.getSubcommands().values()) {
            appendCommand(text, group.getCommandSpec(), "##");
        }
        checkDocument("commands.md", text.toString());
    }

    @Test
    void theConfigurationReferenceIsCurrent() throws IOException {
        checkDocument(
                "configuration.md",
                "\n## Node\n\n" + ConfigurationReference.renderTable(NodeConfiguration.class) + "\n## Client\n\n"
                        + ConfigurationReference.renderTable(ClientConfiguration.class));
    }

    private static void appendCommand(StringBuilder text, CommandSpec command, String heading) {
        if (command.usageMessage().hidden()) {
            return;
        }
        text.append("\n" + heading + " " + command.qualifiedName().replaceFirst("^mailrewind ", "") + "\n\n")
                .append(escapeMarkdown(String.join(" ", command.usageMessage().description())) + "\n")
                .append(renderArguments(command.args().stream()
                        .filter(argument -> !argument.inherited() && !argument.hidden())
                        .toList()));
        command.subcommands().values().forEach(child -> appendCommand(text, child.getCommandSpec(), heading + "#"));
    }

    private static String renderArguments(List<ArgSpec> arguments) {
        StringBuilder table = new StringBuilder(arguments.isEmpty() ? "" : "\n| Argument | Meaning |\n| --- | --- |\n");
        for (ArgSpec argument : arguments) {
            String syntax = argument instanceof OptionSpec option
                    ? option.longestName() + (option.arity().max() == 0 ? "" : " " + option.paramLabel())
                    : argument.paramLabel();
            table.append("| `" + syntax + "` | " + (argument.isOption() && argument.required() ? "Required. " : "")
                    + escapeMarkdown(String.join(" ", argument.description())) + " |\n");
        }
        return table.toString();
    }

    private static String escapeMarkdown(String text) {
        return text.replace("|", "\\|").replace("<", "&lt;");
    }

    private static void checkDocument(String name, String generated) throws IOException {
        Path file = Path.of("../docs/reference", name);
        String committed = Files.readString(file);
        String expected = committed.substring(0, committed.indexOf(MARKER) + MARKER.length()) + generated;
        if (Boolean.getBoolean("updateDocuments")) {
            Files.writeString(file, expected);
        }
        assertThat(Files.readString(file))
                .withFailMessage("docs/reference/%s is out of date. %s", name, MARKER)
                .isEqualTo(expected);
    }
}
