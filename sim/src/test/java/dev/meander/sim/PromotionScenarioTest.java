package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.AsyncClient;
import dev.meander.client.Feed;
import dev.meander.client.ItemChange;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.StandbyRegion;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.mirror.Standby;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DropStep;
import dev.meander.wire.MirrorProgress;
import dev.meander.wire.MirrorStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A standby's homes are led by different servers, and requests of its mirror are still about. */
class PromotionScenarioTest {
    private final Stage source = new Stage(1, 3, Map.of());
    private final StandbyRegion standby = new StandbyRegion(source.cluster);

    @CanIgnoreReturnValue
    private long mirrorAndStop() {
        source.populate(10);
        var _ = standby.startMirror();
        standby.catchUp();
        standby.killMirrors();
        return number();
    }

    @Test
    void aDropThatHasYetToBeginDeletesNothingAfterThePromotion() {
        long number = mirrorAndStop();
        lose(DropStep.Kind.ASK);
        var _ = start(client -> client.dropAsMirror("bikes", number, 1));
        source.world.runFor(300 * MILLIS);

        ask(client -> new Standby(client).promote());
        standby.cluster.network.setCensor(message -> message);
        ask(client -> client.write(Write.put("bikes", "own", 1, 2, new byte[0])));
        source.world.runFor(5 * SECONDS);

        assertThat(ask(client -> client.get("bikes", "own")).isPresent()).isTrue();
    }

    @Test
    void noHomeOpensWhileADropThatHasBegunHasYetToCloseAnother() {
        long number = mirrorAndStop();
        lose(DropStep.Kind.CLOSE);
        var _ = start(client -> client.dropAsMirror("bikes", number, 1));
        source.world.runFor(300 * MILLIS);

        CompletableFuture<MirrorProgress> promotion = start(client -> new Standby(client).promote());
        source.world.runFor(SECONDS);
        List<CompletableFuture<Outcome>> puts = IntStream.range(0, 30)
                .mapToObj(i -> start(client -> client.write(Write.put("bikes", "own" + i, 1, 2, new byte[0]))))
                .toList();
        source.world.runFor(500 * MILLIS);
        assertThat(promotion).isNotDone();
        standby.cluster.network.setCensor(message -> message);
        source.world.runFor(10 * SECONDS);

        assertThat(promotion).isCompleted();
        assertThat(this.<Long>ask(client -> client.count("bikes")))
                .isEqualTo(puts.stream()
                        .filter(put -> !put.isCompletedExceptionally())
                        .count());
    }

    @Test
    void theStatusShowsAPromotionThatHasStoppedHalfWay() {
        mirrorAndStop();
        ask(client -> client.control(ControlRequest.newBuilder()
                .setMirror(MirrorStep.newBuilder().setKind(MirrorStep.Kind.PROMOTE))
                .build()));
        source.world.runFor(5 * SECONDS);
        assertThat(ask(client -> client.status()).getProblemsList())
                .anyMatch(problem -> problem.getRemedy().contains("`meander promote` again"));

        ask(client -> new Standby(client).promote());
        source.world.runFor(3 * SECONDS);

        assertThat(ask(client -> client.status()).getProblemsList()).isEmpty();
    }

    @Test
    void aMirrorsDropNeedsNoLiftOfTheProtection() {
        call(source, client -> client.setProtected("bikes", true)).join();
        long number = mirrorAndStop();

        assertThat(this.<Long>ask(client -> client.dropAsMirror("bikes", number, 1)))
                .isEqualTo(10);
        assertThat(this.<Boolean>ask(client -> client.isProtected("bikes"))).isTrue();
    }

    @Test
    void itsChangesOfPoliciesIndexesAndGrantsHaveNoEffectAfterThePromotion() {
        call(source, client -> client.setProtected("bikes", true)).join();
        call(source, client -> client.createIndex("bikes", "user")).join();
        long number = mirrorAndStop();
        AccessTable grants = ask(Definitions::readGrants);
        ask(client -> new Standby(client).promote());

        assertThat(standby.call(client -> client.setProtectedAs(number, "bikes", false)))
                .isCompletedExceptionally();
        assertThat(standby.call(client -> client.changeIndexAs(number, "bikes", "user", true)))
                .isCompletedExceptionally();
        AccessTable late = grants.toBuilder().setMirror(number).build();
        assertThat(ask(client -> Definitions.replaceGrants(client, grants, late, 7))
                        .getId())
                .isEqualTo(grants.getId());
        assertThat(this.<Boolean>ask(client -> client.isProtected("bikes"))).isTrue();
        assertThat(ask(client -> client.indexes("bikes")).size()).isOne();
    }

    /** As an earlier mirror leaves it that was killed while it closed the homes. */
    @Test
    void noMirrorTakesOverAClusterOfWhichAPartHasTakenWrites() {
        standby.cluster.await(
                "several homes", 60, () -> standby.cluster.ranges(Span.HOMES).size() > 1);
        long version = ask(client -> client.write(Write.put("bikes", "own", 1, 2, new byte[0])))
                .version();
        standby.cluster.network.setCensor(message -> message.hasBeginRestore()
                ? message.toBuilder()
                        .setBeginRestore(message.getBeginRestore().toBuilder().setKey(Wire.of(Key.FIRST_HOME)))
                        .build()
                : message);
        var _ = standby.call(client -> client.closeHomes(version & ~1L, LayerNames.MIRROR));
        standby.cluster.network.setCensor(message -> message);

        CompletableFuture<Void> mirror = standby.startMirror();
        source.world.runFor(3 * SECONDS);

        assertThat(mirror.exceptionNow()).hasMessageContaining("must be empty");
    }

    @Test
    void aMirrorThatCannotReadItsSourcesGrantsTakesNothingOver() {
        long number = mirrorAndStop();
        source.cluster.network.setCensor(message -> message.getControl().hasAccess()
                ? message.toBuilder().setCall(Integer.MAX_VALUE).build()
                : message);

        var _ = standby.startMirror();
        source.world.runFor(3 * SECONDS);

        assertThat(number()).isEqualTo(number);
    }

    @Test
    void aLateCopyOfAClaimEndsNoMirror() {
        List<ControlRequest> claims = new ArrayList<>();
        standby.cluster.network.setCensor(message -> {
            if (message.getControl().getMirror().getKind() == MirrorStep.Kind.CLAIM) {
                claims.add(message.getControl());
            }
            return message;
        });
        CompletableFuture<Void> mirror = standby.startMirror();
        standby.catchUp();

        ask(client -> client.control(claims.getFirst()));
        source.world.runFor(3 * SECONDS);

        assertThat(mirror).isNotDone();
    }

    @Test
    void aDropShowsTheVersionThatItHadInTheSource() {
        source.populate(1);
        var _ = standby.startMirror();
        standby.catchUp();
        Feed bikes = Feed.of("bikes");
        String there = call(source, client -> client.changes(bikes)).join().cursor();
        String here = ask(client -> client.changes(bikes)).cursor();
        Pages<WatchPage> watch = ask(
                client -> CompletableFuture.completedFuture(client.watch(Watch.of(Search.circle(1, 2, 21_000_000)))));
        List<WatchEvent> events =
                new ArrayList<>(ask(_ -> watch.next()).orElseThrow().events());

        call(source, client -> client.dropLayer("bikes")).join();
        standby.catchUp();

        long cut = call(source, client -> client.changes(bikes.after(there)))
                .join()
                .changes()
                .getFirst()
                .version();
        assertThat(ask(client -> client.changes(bikes.after(here))).changes())
                .extracting(ItemChange::version)
                .containsExactly(cut);
        while (events.stream().noneMatch(event -> event.type() == WatchEvent.Type.LEAVE)) {
            events.addAll(ask(_ -> watch.next()).orElseThrow().events());
        }
        assertThat(events)
                .filteredOn(event -> event.type() == WatchEvent.Type.LEAVE)
                .extracting(WatchEvent::version)
                .containsExactly(cut);
    }

    @Test
    void aPromotedClustersVersionsKeepTheirLeadThroughAnOutage() {
        mirrorAndStop();
        ask(client -> new Standby(client).promote());
        source.world.runFor(3 * SECONDS);
        standby.cluster.machines.forEach(machine -> machine.stop(true));
        source.world.runFor(20 * SECONDS);
        standby.cluster.machines.forEach(Machine::start);
        source.world.runFor(SECONDS);

        for (Machine server : standby.cluster.machines) {
            assertThat(server.host().versionClock().now())
                    .isGreaterThan(server.computer.wallMicros() + KeptVersions.LEAD_MICROS - 1_000_000);
        }
    }

    @Test
    void aClusterThatWasFoundedWithClocksYearsBehindGainsNoLead() {
        long years = Duration.ofDays(27 * 365).toNanos();
        Stage stage = new Stage(1, 3, new Settings(Map.of()), machine -> machine.computer.jumpWallClock(-years));
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(years));
        for (int start = 0; start < 3; start++) {
            stage.populate(3);
            stage.world.runFor(5 * SECONDS);
            stage.cluster.machines.forEach(machine -> machine.stop(false));
            stage.cluster.machines.forEach(Machine::start);
            stage.rest();
        }

        for (Machine server : stage.cluster.machines) {
            assertThat(server.host().versionClock().now()).isLessThan(server.computer.wallMicros() + 60_000_000);
        }
    }

    private long number() {
        ControlRequest read = ControlRequest.newBuilder()
                .setMirror(MirrorStep.getDefaultInstance())
                .build();
        return ask(client -> client.control(read)).getMirror().getNumber();
    }

    /** Such steps are refused from now on, unless they stay within a server. */
    private void lose(DropStep.Kind kind) {
        standby.cluster.network.setCensor(message ->
                message.getDropStep().getStep().getKind() == kind
                        ? message.toBuilder()
                                .setDropStep(message.getDropStep().toBuilder()
                                        .setKey(Wire.of(Key.CONTROL))
                                        .setStep(DropStep.getDefaultInstance()))
                                .build()
                        : message);
    }

    private <T> CompletableFuture<T> start(Function<AsyncClient, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(standby.client.client).thenComposeAsync(call, standby.client.loop);
    }

    @CanIgnoreReturnValue
    private <T> T ask(Function<AsyncClient, CompletableFuture<T>> call) {
        return standby.call(call).join();
    }
}
