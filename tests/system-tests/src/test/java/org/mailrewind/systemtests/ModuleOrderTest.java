package org.mailrewind.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the dependencies between modules against the table in docs/design/architecture.md. */
class ModuleOrderTest {
    /** The modules of each table row, from the top. */
    private static final List<List<String>> LAYERS = readLayers();

    private static final List<String> MODULES =
            LAYERS.stream().flatMap(List::stream).toList();

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.mailrewind");

    @Test
    void modulesUseOnlyLowerLayers() {
        for (List<String> layer : LAYERS) {
            List<String> sameOrHigher = MODULES.subList(0, MODULES.indexOf(layer.getLast()) + 1);
            for (String module : layer) {
                forbidDependencies(
                        List.of(module),
                        sameOrHigher.stream()
                                .filter(other -> !other.equals(module))
                                .toList());
            }
        }
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("org.mailrewind.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void theTableListsEveryProductModule() {
        assertThat(CLASSES.getPackage("org.mailrewind").getSubpackages())
                .extracting(JavaPackage::getRelativeName)
                .filteredOn(name -> !name.equals("faulttests"))
                .containsExactlyInAnyOrderElementsOf(MODULES);
    }

    @Test
    void protocolModulesReachShardsOnlyThroughTheClient() {
        forbidDependencies(
                List.of("imap", "smtp", "managesieve", "login"),
                List.of("coordinator", "shard", "store", "raft", "replay"));
    }

    @Test
    void raftPackagesHaveNoCycles() {
        slices().matching("org.mailrewind.(raft).(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void benchKeepsItsOwnModelOfTheProduct() {
        forbidDependencies(
                List.of("bench"),
                List.of("server", "admin", "imap", "smtp", "coordinator", "shard", "store", "replay", "sieve", "mime"));
    }

    @Test
    void faultTestsShareNoCodeWithTheProduct() {
        forbidDependencies(List.of("faulttests"), MODULES);
        forbidDependencies(MODULES, List.of("faulttests"));
    }

    @Test
    void pureModulesOpenNoFileOrSocket() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(List.of("model", "mime", "sieve", "replay")))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "io.netty..", "org.rocksdb..")
                .check(CLASSES);
    }

    @Test
    void undoPackagesUseOnlyLowerLayers() {
        allowShardDependencies("machine");
        allowShardDependencies("undo.pacing");
        allowShardDependencies("undo.state", "machine");
        allowShardDependencies("undo.worker", "machine", "undo.state", "undo.pacing");
        allowShardDependencies("undo.rescan", "machine", "undo.state", "undo.pacing", "undo.worker");
        allowShardDependencies("undo.leader", "machine", "undo.state", "undo.pacing", "undo.worker", "undo.rescan");
        allowShardDependencies("undo.warmup", "machine", "undo", "undo.state", "undo.worker");
    }

    /** Forbids {@code source} to use the shard's root package, and any of its layers but {@code targets}. */
    private static void allowShardDependencies(String source, String... targets) {
        String root = "org.mailrewind.shard";
        Stream<String> forbidden = Stream.of(
                        "replica",
                        "request",
                        "maintenance",
                        "recovery",
                        "machine",
                        "undo",
                        "undo.pacing",
                        "undo.state",
                        "undo.worker",
                        "undo.leader",
                        "undo.rescan")
                .filter(layer -> !layer.equals(source) && !List.of(targets).contains(layer))
                .map(layer -> root + "." + layer);
        noClasses()
                .that()
                .resideInAPackage(root + "." + source)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(Stream.concat(Stream.of(root), forbidden).toArray(String[]::new))
                .check(CLASSES);
    }

    private static List<List<String>> readLayers() {
        return linesOf(Path.of("../../docs/design/architecture.md"), UTF_8).stream()
                .dropWhile(line -> !line.startsWith("| Module |"))
                .skip(2)
                .takeWhile(line -> line.startsWith("|"))
                .map(row ->
                        row.substring(1, row.indexOf('|', 1)).replace("`", "").strip())
                .map(cell -> List.of(cell.split(", ")))
                .toList();
    }

    private static void forbidDependencies(List<String> sources, List<String> targets) {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(sources))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages(targets))
                .allowEmptyShould(true)
                .check(CLASSES);
    }

    private static String[] toPackages(List<String> modules) {
        return modules.stream().map(module -> "org.mailrewind." + module + "..").toArray(String[]::new);
    }
}
