package org.mailrewind.store.database;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.ResourceErrors;
import org.mailrewind.store.kv.StorageException;

/** Errors are classified alike in a JVM that was started, without the launcher, in a locale with translated messages. */
class LocaleTest {
    private static final String LOCALE = "de_DE.UTF-8";

    @ParameterizedTest
    @ValueSource(strings = {"LANG", "LC_ALL"})
    void classifiesErrorsInAGermanLocale(String variable, @TempDir Path directory) throws Exception {
        runProgram(
                Map.of("PATH", System.getenv("PATH")),
                "localedef",
                "-i",
                "de_DE",
                "-f",
                "UTF-8",
                directory.resolve(LOCALE).toString());
        runProgram(
                Map.of(variable, LOCALE, "LANGUAGE", "de", "LOCPATH", directory.toString()),
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString());
    }

    private static void runProgram(Map<String, String> environment, String... command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    private static IOException writeToFullDevice() {
        return catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1]));
    }

    static void main(String[] arguments) {
        assertThat(writeToFullDevice()).as("needs the package libc-l10n").hasMessageContaining("Speicherplatz");
        Path missing = Path.of(arguments[0], "missing", "database");
        try (StorageEngine engine = new StorageEngine(32 << 20, 2)) {
            assertThat(ResourceErrors.isCausedByShortage(writeToFullDevice())).isTrue();
            assertThat(StorageException.of(missing, writeToFullDevice()).isDiskFull())
                    .isTrue();
            StorageException failure =
                    catchThrowableOfType(StorageException.class, () -> new Generation(engine, missing));
            assertThat(failure.getKind()).isEqualTo(StorageException.Kind.CORRUPT);
        }
    }
}
