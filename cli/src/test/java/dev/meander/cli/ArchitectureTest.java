package dev.meander.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.server.base.Services;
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
        slices().matching("dev.meander.server.(**)").should().beFreeOfCycles().check(CODE);
    }

    @Test
    void theClientsInternalsHaveNoCycleAndNoOtherModuleUsesThem() {
        slices().matching("dev.meander.client.internal.(*)..")
                .should()
                .beFreeOfCycles()
                .check(CODE);
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.meander.client..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.meander.client.internal..")
                .check(CODE);
    }

    /** A class counts together with those nested in it. */
    @Test
    void noMoreThanAHandfulOfTheServersClassesDependOnEachOther() {
        MutableGraph<String> uses =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        for (JavaClass user : CODE.that(resideInAPackage("dev.meander.server.."))) {
            user.getDirectDependenciesFromSelf()
                    .forEach(use -> uses.putEdge(outermost(user), outermost(use.getTargetClass())));
        }
        for (String name : uses.nodes()) {
            assertThat(Sets.intersection(
                            Graphs.reachableNodes(uses, name), Graphs.reachableNodes(Graphs.transpose(uses), name)))
                    .as("the classes in a cycle with %s", name)
                    .hasSizeLessThanOrEqualTo(6);
        }
    }

    private static String outermost(JavaClass type) {
        return type.getBaseComponentType().getName().split("\\$", 2)[0];
    }

    @Test
    void leasesAndReconfigurationDoNoInputOrOutput() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.meander.server.lease..", "dev.meander.server.reconfig..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Services.class, Loop.class, Calls.class, Link.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "dev.meander.storage..",
                        "dev.meander.server.range..",
                        "dev.meander.server.transport..",
                        "org.slf4j..")
                .check(CODE);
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
                .accessTargetWhere(target(owner(assignableTo(Thread.class))).and(not(target(name("onSpinWait")))))
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "io.netty..")
                .check(CODE);
        // Only the lock spins. No other class may so much as hold a thread, or a builder of them.
        noClasses()
                .that()
                .resideInAnyPackage("dev.meander.server..", "dev.meander.raft..", "dev.meander.protocol..")
                .and()
                .doNotHaveSimpleName("SharedLock")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .check(CODE);
    }
}
