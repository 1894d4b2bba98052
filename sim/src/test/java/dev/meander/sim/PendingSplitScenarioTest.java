package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Protos;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.world.World;
import dev.meander.wire.Command;
import dev.meander.wire.Message;
import dev.meander.wire.RaftMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot of a range that has split must not cost the new ranges a copy that they need. */
class PendingSplitScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damagedFollowersKeepTheRowsOfANewRangeUntilTheyHaveItsCopy(boolean restarted) {
        Stage stage = new Stage(1, 3, Map.of());
        List<Point> places = Stream.of(new Point(48.85, 2.35), new Point(-33.86, 151.2))
                .sorted(Comparator.comparingLong(Point::cell))
                .toList();
        Point other = places.getFirst();
        Point kept = places.getLast();
        Key cut = new Key(kept.cell(), 0);
        stage.put(bike(0), kept);
        stage.put(bike(1), other);
        stage.world.runFor(2 * SECONDS);
        Machine leader = stage.leader(cut);
        List<Machine> followers = stage.cluster.machines.stream()
                .filter(machine -> machine != leader)
                .toList();

        // The followers log the split and cannot apply it. They get copies only of the old range, and only after it.
        boolean[] split = {false};
        stage.cluster.network.setCensor(message -> message.getSnapshot().hasRecord()
                        && (!split[0]
                                || Wire.span(message.getSnapshot().getRecord().getRange())
                                        .contains(cut))
                ? Message.getDefaultInstance()
                : message);
        for (Machine follower : followers) {
            follower.drive.scrubNanos = World.MILLIS;
            follower.drive.damage(new Span(new Key(other.cell(), 0), new Key(other.cell() + 1, 0)));
        }
        stage.world.runFor(100 * World.MILLIS);
        stage.put(bike(2), kept);
        stage.split(cut);
        split[0] = true;
        stage.world.runFor(20 * SECONDS);
        assertThat(followers).allMatch(follower -> !follower.drive.image.isDamaged(Span.ALL));

        leader.stop(true);
        leader.wipe();
        leader.start();
        if (restarted) {
            followers.forEach(follower -> follower.stop(true));
            followers.forEach(Machine::start);
        }
        stage.cluster.network.setCensor(message -> message);
        assertThat(new Operator(stage.cluster).recover().gone().count()).isZero();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFollowerThatHasLoggedASplitKeepsTheNewRangeThoughItMissesTheCommit(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("raft.log-keep-bytes", "1"));
        Point one = new Point(48.85, 2.35);
        Point other = new Point(-33.86, 151.2);
        Point left = one.cell() < other.cell() ? one : other;
        Point right = one.cell() < other.cell() ? other : one;
        Key cut = key(bike(0), right);
        stage.put(bike(0), right);
        Machine leader = stage.cluster.machines.get(0);
        Machine holder = stage.cluster.machines.get(1);
        Machine behind = stage.cluster.machines.get(2);
        behind.stop(false);
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(0), right);
        stage.lead(cut, leader);
        long parent = stage.cluster.rangeOf(cut).getId();
        // No copy of the new range gets anywhere, and the holder's last news of the old one is the split.
        long holderId = holder.host().self().getId();
        boolean[] deaf = {false};
        UnaryOperator<Message> noCopies = message -> message.getSnapshot().hasRecord()
                        && message.getSnapshot()
                                        .getRecord()
                                        .getRange()
                                        .getSpan()
                                        .getStartCell()
                                == cut.cell()
                ? Message.getDefaultInstance()
                : message;
        stage.cluster.network.setCensor(message -> {
            if (message.getPeer().getTo() != holderId) {
                return noCopies.apply(message);
            }
            List<RaftMessage> heard = message.getPeer().getRaftList().stream()
                    .filter(part -> !deaf[0] || part.getRange() != parent)
                    .toList();
            deaf[0] |= heard.stream()
                    .flatMap(part -> part.getEntriesList().stream())
                    .anyMatch(entry ->
                            Protos.parse(Command.parser(), entry.getCommand()).hasSplit());
            return message.toBuilder()
                    .setPeer(message.getPeer().toBuilder().clearRaft().addAllRaft(heard))
                    .build();
        });
        stage.split(cut);
        Runnable reconnect = stage.cluster.network.separate(List.of(holder.computer), stage.cluster.computers());
        behind.start();
        stage.world.runFor(20 * SECONDS);
        stage.put(bike(1), left);
        stage.world.runFor(5 * SECONDS);
        stage.cluster.network.resetLinks(1);
        stage.cluster.network.setCensor(noCopies);
        reconnect.run();
        stage.world.runFor(20 * SECONDS);

        assertThat(holder.drive.image.rows(new Span(cut, Span.GROUND.end()))).isNotEmpty();
        stage.cluster.network.setCensor(message -> message);
        leader.stop(true);
        leader.wipe();
        leader.start();
        stage.finish();
    }

    @Test
    void aNewRangeServesWithAVoterThatMissedTheSplitThoughTheOldOneHasLostItsMajority() {
        Stage stage = new Stage(1, 4, Map.of("merge.after-ms", "600000"));
        Point paris = new Point(48.85, 2.35);
        Key cut = new Key(paris.cell(), 0);
        stage.put(bike(0), paris);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(cut));
        Machine behind = holders.get(0);
        Machine shared = holders.get(1);
        Machine spare = stage.cluster.machines.stream()
                .filter(machine -> !holders.contains(machine))
                .findAny()
                .orElseThrow();
        stage.lead(cut, shared);

        // One voter hears nothing of the old range, while it splits and trades a replica.
        long old = stage.cluster.rangeOf(cut).getId();
        long behindId = behind.host().self().getId();
        stage.cluster.network.setCensor(message -> message.getPeer().getTo() != behindId
                ? message
                : message.toBuilder()
                        .setPeer(message.getPeer().toBuilder()
                                .clearRaft()
                                .addAllRaft(message.getPeer().getRaftList().stream()
                                        .filter(part -> part.getRange() != old)
                                        .toList()))
                        .build());
        stage.split(cut);
        stage.place(Key.FIRST, List.of(behind, shared, spare));
        assertThat(stage.cluster.holders(stage.cluster.rangeOf(cut))).containsExactlyInAnyOrderElementsOf(holders);
        List<Runnable> resumes = Stream.of(shared, spare).map(Machine::pause).toList();
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(20 * SECONDS);

        Question question = Question.search(new Area.Circle(paris, 0));
        MeanderException error = stage.client.readNow(question).error();
        resumes.forEach(Runnable::run);
        stage.world.runFor(10 * SECONDS);
        assertThat(stage.client.readNow(question).hits()).hasSize(1);
        assertThat(error).isNull();
    }
}
