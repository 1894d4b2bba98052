package dev.meander.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Applies the manifest's spread constraints as the scheduler's filter does. Servers are named by their index. */
class KubernetesManifestTest {
    private final List<JsonNode> required = new YAMLMapper()
            .readerFor(JsonNode.class).<JsonNode>readValues(Path.of("../deploy/kubernetes.yml")).readAll().stream()
                    .filter(object -> object.path("kind").asString().equals("StatefulSet"))
                    .flatMap(set -> set.at("/spec/template/spec/topologySpreadConstraints")
                            .valueStream())
                    .filter(rule -> rule.path("whenUnsatisfiable").asString().equals("DoNotSchedule"))
                    .toList();

    @Test
    void theThirdServerWaitsForAZoneOfItsOwn() {
        Map<String, Set<Integer>> withFullZone = Map.of("a", Set.of(0), "b", Set.of(1), "c", Set.of());
        assertThat(admits(withFullZone, 2, "a")).isFalse();
        assertThat(admits(withFullZone, 2, "c")).isTrue();
        assertThat(admits(Map.of("a", Set.of(0), "b", Set.of(1)), 2, "a")).isFalse();
    }

    @Test
    void aServerRestartsInItsZoneWhileAnotherHasNoMachines() {
        assertThat(admits(Map.of("a", Set.of(3, 6), "b", Set.of(1, 4, 7)), 0, "a"))
                .isTrue();
        assertThat(admits(Map.of("a", Set.of(0, 6), "b", Set.of(1, 4, 7)), 3, "a"))
                .isTrue();
    }

    private boolean admits(Map<String, Set<Integer>> zones, int server, String zone) {
        return required.stream().allMatch(rule -> {
            IntPredicate counted = index ->
                    rule.at("/labelSelector/matchExpressions").valueStream().allMatch(term -> selects(term, index));
            Map<String, Long> counts = Maps.transformValues(
                    zones, servers -> servers.stream().filter(counted::test).count());
            long least = zones.size() < rule.path("minDomains").asInt(1) ? 0 : Collections.min(counts.values());
            return counts.getOrDefault(zone, 0L) + (counted.test(server) ? 1 : 0) - least
                    <= rule.path("maxSkew").asInt();
        });
    }

    private static boolean selects(JsonNode term, int index) {
        assertThat(term.path("key").asString()).isEqualTo("apps.kubernetes.io/pod-index");
        assertThat(term.path("operator").asString()).isEqualTo("In");
        return term.path("values")
                .valueStream()
                .anyMatch(value -> value.asString().equals("" + index));
    }
}
