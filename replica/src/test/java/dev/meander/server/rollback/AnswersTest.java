package dev.meander.server.rollback;

import static dev.meander.wire.Server.State.ACTIVE;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.Server;
import dev.meander.wire.Testimony;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster is written as its servers' zones, in capitals for those that are silent. Server 0 starts. */
class AnswersTest {
    private static final Testimony SOUND = Testimony.getDefaultInstance();

    @ParameterizedTest
    @CsvSource({
        "aBc, false",
        "aBcab, false",
        "aBcabc, false",
        "aBcaBc, true",
        "aBCabc, true",
        "aBcAbc, false",
        "aBcaBcabcabc, false",
        "aBcaBcaBcabc, true",
        "aaaaAAA, true",
        "aaaaaAA, false"
    })
    void severalSilentServersMustBeNoQuorumWithTheOwnZone(String cluster, boolean mayHaveGoneOn) {
        assertThat(answers(cluster, cluster.length()).mayHaveGoneOn(Set.of(), Set.of()))
                .isEqualTo(mayHaveGoneOn);
    }

    @Test
    void aZoneThatMissedTheEndCountsAsAway() {
        Answers answers = answers("aBcabcabc", 9);
        Set<Long> peers = Set.of(1L, 2L, 3L, 4L, 5L);
        assertThat(answers.zonesThatMissedTheEnd(peers, Set.of(4L, 5L))).isEmpty();
        assertThat(answers.zonesThatMissedTheEnd(peers, Set.of(4L))).containsExactly("c");
        assertThat(answers.mayHaveGoneOn(Set.of(1L), Set.of("c"))).isTrue();
    }

    @Test
    void evenIfOnlyOneOfItsServersAnswers() {
        assertThat(answers("aBcabCbb", 8).zonesThatMissedTheEnd(Set.of(1L, 2L, 4L, 5L), Set.of(4L)))
                .containsExactly("c");
    }

    @Test
    void soDoServersThatHaveJoinedSinceAndHoldNothingAnyMore() {
        assertThat(answers("aBcabcAAA", 6).mayHaveGoneOn(Set.of(1L), Set.of())).isTrue();
        assertThat(answers("aBcabcaaa", 6).mayHaveGoneOn(Set.of(1L), Set.of())).isFalse();
    }

    @Test
    void aZoneIsOutUnlessAnotherOfItsHoldersServes() {
        assertThat(answers("abcabca", 6).isOwnZoneOut(Set.of(1L, 2L, 6L))).isTrue();
        assertThat(answers("abcabca", 6).isOwnZoneOut(Set.of(3L))).isFalse();
        assertThat(answers("abcbc", 5).isOwnZoneOut(Set.of())).isFalse();
    }

    @Test
    void anOutdatedAnswerCountsAsSilent() {
        Testimony outdated = Testimony.newBuilder().setOutdated(true).build();
        assertThat(waitsAmongSeven(null, ACTIVE, ACTIVE)).isTrue();
        assertThat(waitsAmongSeven(outdated, ACTIVE, ACTIVE)).isTrue();
        assertThat(waitsAmongSeven(SOUND, ACTIVE, ACTIVE)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"ACTIVE, REPLACED, true", "ACTIVE, GONE, true", "DRAINING, GONE, true", "GONE, GONE, false"})
    void soDoesADiskThatWasReplacedOrDrainedSinceTheStop(Server.State before, Server.State now, boolean waits) {
        assertThat(waitsAmongSeven(null, before, now)).isEqualTo(waits);
    }

    /** Server 1 is silent, and disk 5 had replaced disk 6, which is now gone. */
    @ParameterizedTest
    @CsvSource({"ACTIVE, false", "REPLACED, true"})
    void aDiskThatWasReplacedBeforeTheStopCountsOnlyIfItMayHaveComeBack(Server.State successor, boolean waits) {
        List<Server> before = withTwoDisksOfOneName(ACTIVE, Server.State.REPLACED);
        ClusterQuorum holders =
                new ClusterQuorum(before.subList(0, 6).stream().collect(toMap(Server::getId, Server::getZone)));
        Answers answers = new Answers(
                0,
                Maps.asMap(Set.of(2L, 3L, 4L, 5L), _ -> SOUND),
                holders,
                before,
                withTwoDisksOfOneName(successor, Server.State.GONE));
        assertThat(answers.mayHaveGoneOn(Set.of(1L), Set.of())).isEqualTo(waits);
    }

    private static List<Server> withTwoDisksOfOneName(Server.State newer, Server.State older) {
        return IntStream.range(0, 7)
                .mapToObj(node -> Server.newBuilder()
                        .setId(node)
                        .setName("n" + Math.min(node, 5))
                        .setZone("z" + Math.min(node, 5) % 3)
                        .setState(node == 6 ? older : node == 5 ? newer : ACTIVE)
                        .build())
                .toList();
    }

    /** There are no zones. Servers 1 and 2 are silent, and 3 to 5 answer. The last holds replicas only if it is active. */
    private static boolean waitsAmongSeven(@Nullable Testimony ofLast, Server.State before, Server.State now) {
        Map<Long, Testimony> testimonies = new HashMap<>(Map.of(3L, SOUND, 4L, SOUND, 5L, SOUND));
        if (ofLast != null) {
            testimonies.put(6L, ofLast);
        }
        ClusterQuorum holders = new ClusterQuorum(seven(now).stream()
                .filter(server -> server.getState() == ACTIVE)
                .collect(toMap(Server::getId, Server::getZone)));
        return new Answers(0, testimonies, holders, seven(before), seven(now)).mayHaveGoneOn(Set.of(1L), Set.of());
    }

    private static List<Server> seven(Server.State last) {
        return IntStream.range(0, 7)
                .mapToObj(node -> Server.newBuilder()
                        .setId(node)
                        .setState(node == 6 ? last : ACTIVE)
                        .build())
                .toList();
    }

    /** The first so many servers hold replicas, and only they are on the starting disk's list. */
    private static Answers answers(String cluster, int holders) {
        List<Server> listed = IntStream.range(0, cluster.length())
                .mapToObj(node -> Server.newBuilder()
                        .setId(node)
                        .setZone(String.valueOf(Character.toLowerCase(cluster.charAt(node))))
                        .build())
                .toList();
        Set<Long> answering = IntStream.range(1, cluster.length())
                .filter(node -> Character.isLowerCase(cluster.charAt(node)))
                .mapToObj(Long::valueOf)
                .collect(toSet());
        List<Server> first = listed.subList(0, holders);
        ClusterQuorum quorum = new ClusterQuorum(first.stream().collect(toMap(Server::getId, Server::getZone)));
        return new Answers(0, Maps.asMap(answering, _ -> SOUND), quorum, first, listed);
    }
}
