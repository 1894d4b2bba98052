package dev.meander.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the code to docs/architecture.md. */
class ArchitectureTest {
    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.meander");

    @ParameterizedTest
    @CsvSource({
        "geo, geo",
        "protocol, geo wire",
        "net, protocol wire",
        "raft, protocol wire",
        "storage, geo",
        "index, geo protocol wire",
        "placement, geo protocol wire",
        "client, geo protocol wire net",
        "server, geo protocol wire raft storage index placement",
        "gateway, geo protocol wire net client",
        "transfer, geo protocol wire client"
    })
    void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
        String[] forbidden = Arrays.stream(
                        "geo protocol wire net client raft storage index placement server gateway transfer launch bench check cli"
                                .split(" ", -1))
                .filter(other -> !other.equals(module) && !(" " + allowed + " ").contains(" " + other + " "))
                .map(other -> "dev.meander." + other + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("dev.meander." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbidden)
                .check(CODE);
    }

    @Test
    void theServersPackagesHaveNoCycle() {
        slices().matching("dev.meander.server.(*)..").should().beFreeOfCycles().check(CODE);
    }

    @Test
    void whatTheSimulatorRunsTakesNoClockThreadOrSocketOfItsOwn() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.meander.server..", "dev.meander.raft..", "dev.meander.protocol..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callConstructor(Random.class)
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "io.netty..")
                .check(CODE);
    }
}
