package org.mailrewind.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Imports point down the module order only. */
class ModuleOrderTest {
    /** From the top. A module may use only modules that follow it. */
    private static final List<String> MODULES = List.of(
            "cli",
            "bench",
            "server",
            "admin",
            "imap",
            "smtp",
            "coordinator",
            "shard",
            "security",
            "client",
            "store",
            "raft",
            "rpc",
            "replay",
            "sieve",
            "mime",
            "model");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.mailrewind");

    @Test
    void noModuleUsesAHigherModule() {
        for (int index = 1; index < MODULES.size(); index++) {
            forbidDependencies(List.of(MODULES.get(index)), MODULES.subList(0, index));
        }
    }

    @Test
    void protocolModulesReachShardsOnlyThroughTheClient() {
        forbidDependencies(List.of("imap", "smtp"), List.of("coordinator", "shard", "store", "raft", "replay"));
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
