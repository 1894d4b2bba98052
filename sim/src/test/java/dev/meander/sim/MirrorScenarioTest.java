package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.FieldIndex;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.Lookup;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.client.Write;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Versions;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.cluster.StandbyRegion;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.Workload;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import dev.meander.transfer.Definitions;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.MirrorStep;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorScenarioTest {
    private static final int BIKES = 20;
    private static final Search ALL = Search.circle(1, 2, 21_000_000);
    private static final ControlRequest READ_MIRROR = ControlRequest.newBuilder()
            .setMirror(MirrorStep.getDefaultInstance())
            .build();
    private static final AccessGrant FLEET = AccessGrant.newBuilder()
            .setName("fleet")
            .setDigest(ByteString.copyFrom(new byte[32]))
            .addLayers("bikes")
            .addRights(AccessGrant.Right.READ)
            .build();

    private record Scene(Stage source, World world, StandbyRegion standby) {
        static Scene unmirrored(long seed, Map<String, String> settings) {
            return unmirrored(seed, settings, Rollout.NEW);
        }

        static Scene unmirrored(long seed, Map<String, String> settings, Versions standbys) {
            Stage source = new Stage(seed, 3, settings);
            source.populate(BIKES);
            return new Scene(
                    source,
                    source.world,
                    new StandbyRegion(source.cluster, machine -> machine.install(standbys, _ -> {}, (_, _) -> {})));
        }

        static Scene of(long seed, Map<String, String> settings) {
            Scene scene = unmirrored(seed, settings);
            scene.mirror();
            return scene;
        }

        void mirror() {
            var _ = standby.startMirror();
            standby.catchUp();
        }

        Outcome write(Write write) {
            return call(source, client -> client.write(write)).join();
        }

        <T> T ask(Function<AsyncClient, CompletableFuture<T>> call) {
            return standby.call(call).join();
        }

        /** Makes these the source's grants, and gives the mirror time for them. */
        void grant(AccessGrant... grants) {
            AccessTable old = call(source, Definitions::readGrants).join();
            AccessTable next =
                    AccessTable.newBuilder().addAllGrants(List.of(grants)).build();
            call(
                            source,
                            client -> Definitions.replaceGrants(
                                    client, old, next, world.random().nextLong()))
                    .join();
            world.runFor(2 * SECONDS);
        }

        void assertEqual() {
            assertThat(lasting(standby.client))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(lasting(source.client));
        }
    }

    /** Earlier processes are not stopped, and some are cut off for a while. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStandbyEndsWithItsSourcesItemsAndVersionsThoughMirrorsStallAndServersDie(long seed) {
        Scene scene = Scene.of(seed, Map.of());
        World world = scene.world;
        Workload workload = new Workload(world, List.of(scene.source.client), 100 * MILLIS, false);
        workload.start();
        workload.startFairs();
        for (int round = 0; round < 5; round++) {
            scene.standby.disturbMirror(3 * SECONDS);
            world.runFor(world.between(MILLIS, 2 * SECONDS));
            Machine victim = world.pick((world.chance(0.5) ? scene.standby.cluster : scene.source.cluster).machines);
            victim.stop(true);
            world.runFor(world.between(MILLIS, SECONDS));
            victim.start();
            scene.standby.read(Question.export(List.of()));
        }
        workload.stop();
        world.runFor(10 * SECONDS);
        scene.standby.catchUp();

        List<Item> items = scene.standby.promote();
        scene.assertEqual();
        assertThat(scene.source.cluster.history.check()).isPositive();
        scene.standby.checkPromoted(items);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void afterAGapItCopiesAgainAndDeletesWhatHasGoneWhileItServesTheRest(long seed) {
        Scene scene = Scene.of(seed, Map.of("history.mb", "1", "history.held-mb", "2"));
        scene.write(Write.put("fair", "stall", 1, 2, new byte[0]));
        scene.standby.catchUp();
        scene.standby.killMirrors();
        scene.write(Write.delete("bikes", bike(0).id()));
        call(scene.source, client -> client.dropLayer("fair")).join();
        for (int i = 0; i < 120; i++) {
            scene.write(Write.put("bikes", bike(1).id(), 1, 2 + i, new byte[50_000]));
            scene.world.runFor(50 * MILLIS);
        }

        var _ = scene.standby.startMirror();
        for (int i = 0; i < 100; i++) {
            assertThat(scene.<Long>ask(client -> client.count(ALL.layers("bikes"))))
                    .isBetween(BIKES - 1L, (long) BIKES);
            scene.world.runFor(50 * MILLIS);
        }
        scene.standby.catchUp();

        assertThat(scene.standby.notes).anyMatch(note -> note.startsWith("There is a gap"));
        scene.assertEqual();
    }

    @Test
    void aPromotionEndsAndRefusesMirrorsThoughTheirSourceIsLost() {
        Scene scene = Scene.unmirrored(1, Map.of());
        CompletableFuture<Void> running = scene.standby.startMirror();
        scene.standby.catchUp();
        scene.source.cluster.machines.forEach(machine -> machine.stop(true));
        scene.world.runFor(SECONDS);

        assertThat(scene.standby.promote()).hasSize(BIKES);
        CompletableFuture<Void> later = scene.standby.startMirror();
        scene.world.runFor(3 * SECONDS);
        assertThat(running.exceptionNow()).hasMessageContaining("promoted");
        assertThat(later.exceptionNow()).hasMessageContaining("promoted");
    }

    @Test
    void aMirrorThatHasBeenReplacedWritesNothing() {
        Scene scene = Scene.of(1, Map.of());
        long first =
                scene.ask(client -> client.control(READ_MIRROR)).getMirror().getNumber();
        scene.standby.killMirrors();
        scene.mirror();

        Write late = Write.delete("bikes", bike(0).id()).mirrored(first, 1);
        assertThat(scene.standby.call(client -> client.write(late))).isCompletedExceptionally();
        assertThat(scene.<Long>ask(client -> client.dropAsMirror("bikes", first, 1)))
                .isZero();
        scene.assertEqual();
    }

    @Test
    void aStandbyAnswersNoReadUntilItsFirstCopyIsWhole() {
        Scene scene = Scene.unmirrored(1, Map.of());
        // No snapshot can be read while a layer is being restored.
        long restore = DropScenarios.beginRestore(scene.source);
        call(scene.source, client -> client.beginRestore(restore, "lockers")).join();
        var _ = scene.standby.startMirror();
        scene.standby.cluster.await(
                "the copy to begin", 30, () -> scene.standby.notes.contains("Making the first copy."));

        assertThat(scene.standby.call(client -> client.search(ALL)).exceptionNow())
                .hasMessageContaining("first copy");
        assertThat(scene.standby
                        .call(client -> client.get("bikes", bike(0).id()))
                        .exceptionNow())
                .hasMessageContaining("first copy");

        call(scene.source, client -> client.endRestore(restore)).join();
        scene.standby.catchUp();
        scene.assertEqual();
    }

    /** The server that is left has missed the last changes, which the mirror has passed. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStandbyThatHasLostChangesInARecoveryIsCopiedAgain(long seed) {
        Scene scene = Scene.of(seed, Map.of());
        List<Machine> servers = scene.standby.cluster.machines;
        servers.getFirst().stop(false);
        scene.write(Write.delete("bikes", bike(0).id()));
        scene.write(Write.put("bikes", bike(1).id(), 1, 2, new byte[1]));
        scene.standby.catchUp();
        for (Machine lost : servers.subList(1, 3)) {
            lost.stop(true);
            lost.wipe();
        }
        servers.forEach(Machine::start);
        scene.world.runFor(10 * SECONDS);
        var _ = new Operator(scene.standby.cluster).recover();
        scene.standby.catchUp();

        assertThat(scene.standby.notes).contains("Copying all items again.");
        scene.assertEqual();
    }

    @Test
    void itemsExpireOnAStandbyOnlyAsInItsSourceAndAfterAPromotionByThemselves() {
        Scene scene = Scene.of(1, Map.of());
        Outcome saved = scene.write(Write.put("holds", "a", 1, 2, new byte[0]).ttl(Duration.ofSeconds(10)));
        scene.standby.catchUp();
        Item copy = scene.ask(client -> client.get("holds", "a")).orElseThrow();
        assertThat(copy.version()).isEqualTo(saved.version());
        assertThat(copy.timeLeft()).isBetween(Duration.ofSeconds(7), Duration.ofSeconds(11));

        scene.standby.killMirrors();
        scene.world.runFor(20 * SECONDS);
        assertThat(scene.<Long>ask(client -> client.count("holds"))).isOne();

        var _ = scene.standby.promote();
        scene.world.runFor(5 * SECONDS);
        assertThat(scene.<Long>ask(client -> client.count("holds"))).isZero();
    }

    @Test
    void aPromotedClustersVersionsAreAboveItsSourcesThoughThatClockHasLeaptByDecades() {
        Scene scene = Scene.of(1, Map.of());
        Machine server = scene.source.cluster.machines.getFirst();
        server.host().versionClock().observe(server.host().versionClock().now() + 3 * KeptVersions.LEAD_MICROS);
        scene.world.runFor(SECONDS);
        scene.source.populate(BIKES);
        scene.standby.catchUp();
        scene.standby.killMirrors();
        scene.world.runFor(30 * SECONDS);

        scene.standby.checkPromoted(scene.standby.promote());
    }

    @Test
    void soTheyAreThoughAServerOfTheSourceHasStartedUnseenWithItsClockYearsAhead() {
        Scene scene = Scene.of(1, Map.of());
        scene.standby.killMirrors();
        Machine server = scene.source.cluster.machines.getFirst();
        server.stop(true);
        server.computer.jumpWallClock(Duration.ofDays(5 * 365).toNanos());
        server.start();
        scene.world.runFor(10 * SECONDS);
        scene.source.populate(BIKES);

        scene.standby.checkPromoted(scene.standby.promote());
        Instant soon = Instant.EPOCH
                .plus(scene.standby.client.computer.wallMicros(), ChronoUnit.MICROS)
                .plusSeconds(60);
        assertThat(scene.ask(client -> client.changes(Feed.of("bikes").fromSnapshot()))
                        .changes())
                .hasSize(BIKES)
                .allMatch(change -> change.time().isBefore(soon));
    }

    @Test
    void aStandbysSearchesFeedsAndWatchesShowTheSourcesVersions() {
        Scene scene = Scene.of(1, Map.of());
        call(scene.source, client -> client.createIndex("bikes", "user")).join();
        Feed bikes = Feed.of("bikes");
        String cursor = scene.ask(client -> client.changes(bikes)).cursor();
        Pages<WatchPage> watch = scene.ask(client -> CompletableFuture.completedFuture(client.watch(Watch.of(ALL))));
        List<WatchEvent> events = new ArrayList<>();
        while (events.size() <= BIKES) {
            events.addAll(scene.ask(_ -> watch.next()).orElseThrow().events());
        }
        assertThat(scene.ask(client -> client.search(ALL)).hits().stream().map(Hit::item))
                .containsExactlyInAnyOrderElementsOf(lasting(scene.source.client));

        long put = scene.write(
                        Write.put("bikes", bike(0).id(), 1, 2, new byte[0]).fields(Map.of("user", "u17")))
                .version();
        scene.standby.catchUp();
        long deleted = scene.write(Write.delete("bikes", bike(0).id())).version();
        scene.standby.catchUp();

        assertThat(scene.ask(client -> client.changes(bikes.after(cursor))).changes())
                .extracting(ItemChange::version)
                .containsExactly(put, deleted);
        events.clear();
        while (events.size() < 2) {
            events.addAll(scene.ask(_ -> watch.next()).orElseThrow().events());
        }
        assertThat(events)
                .extracting(WatchEvent::type, WatchEvent::version)
                .containsExactly(tuple(WatchEvent.Type.UPDATE, put), tuple(WatchEvent.Type.LEAVE, deleted));
    }

    @Test
    void aProtectionIsCopiedButStopsNoDropThatTheSourceHasMade() {
        Scene scene = Scene.unmirrored(1, Map.of());
        call(scene.source, client -> client.setProtected("bikes", true)).join();
        scene.mirror();
        assertThat(scene.<Boolean>ask(client -> client.isProtected("bikes"))).isTrue();

        scene.standby.killMirrors();
        call(scene.source, client -> client.setProtected("bikes", false)).join();
        call(scene.source, client -> client.dropLayer("bikes")).join();
        call(scene.source, client -> client.setProtected("bikes", true)).join();
        scene.source.populate(1);
        scene.mirror();
        scene.world.runFor(2 * SECONDS);

        scene.assertEqual();
        var _ = scene.standby.promote();
        assertThat(scene.standby.call(client -> client.dropLayer("bikes")).exceptionNow())
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.CONFLICT));
    }

    @Test
    void anIndexIsBuiltAndKeptOnTheStandbyAndRemovedWithTheSources() {
        Scene scene = Scene.unmirrored(1, Map.of());
        Function<String, Write> rented =
                id -> Write.put("bikes", id, 1, 2, new byte[0]).fields(Map.of("user", "u17"));
        scene.write(rented.apply("returned"));
        long early = scene.write(rented.apply("early")).version();
        call(scene.source, client -> client.createIndex("bikes", "user")).join();
        scene.mirror();
        long late = scene.write(rented.apply("late")).version();
        scene.write(Write.patch("bikes", "returned").fields(Map.of("user", "nobody")));
        scene.world.runFor(5 * SECONDS);

        assertThat(scene.ask(client -> client.lookUp(Lookup.in("bikes").where("user=u17")))
                        .items())
                .extracting(Item::id, Item::version)
                .containsExactlyInAnyOrder(tuple("early", early), tuple("late", late));

        call(scene.source, client -> client.dropIndex("bikes", "user")).join();
        scene.world.runFor(3 * SECONDS);
        assertThat(scene.<List<FieldIndex>>ask(AsyncClient::indexes)).isEmpty();
    }

    @Test
    void aGrantAndItsRevocationAreCopied() {
        Scene scene = Scene.of(1, Map.of());
        scene.grant(FLEET);
        assertThat(scene.ask(Definitions::readGrants).getGrantsList()).containsExactly(FLEET);
        scene.grant();
        assertThat(scene.ask(Definitions::readGrants).getGrantsList()).isEmpty();
    }

    @Test
    void afterAGapInItsFirstCopyAStandbyOpensOnlyWithoutTheOldRows() {
        Scene scene = Scene.unmirrored(1, Map.of("history.mb", "1", "history.held-mb", "2"));
        long restore = DropScenarios.beginRestore(scene.source);
        call(scene.source, client -> client.beginRestore(restore, "lockers")).join();
        var _ = scene.standby.startMirror();
        scene.standby.cluster.await(
                "the copy to begin", 30, () -> scene.standby.notes.contains("Making the first copy."));
        scene.standby.killMirrors();
        scene.world.runFor(SECONDS);
        long number =
                scene.ask(client -> client.control(READ_MIRROR)).getMirror().getNumber();
        var _ = scene.ask(client ->
                client.write(Write.put("fair", "stall", 1, 2, new byte[0]).mirrored(number, 1)));
        call(scene.source, client -> client.endRestore(restore)).join();
        for (int i = 0; i < 120; i++) {
            scene.write(Write.put("bikes", bike(1).id(), 1, 2 + i, new byte[50_000]));
            scene.world.runFor(50 * MILLIS);
        }

        var _ = scene.standby.startMirror();
        long end = scene.world.now() + 60 * SECONDS;
        CompletableFuture<Long> count;
        do {
            count = scene.standby.call(client -> client.count("fair"));
        } while (count.isCompletedExceptionally() && scene.world.now() < end);
        assertThat(count.join()).isZero();
    }

    @Test
    void whileAHomeOfTheSourceIsDownARevocationIsCopiedAndTheLagGrows() {
        Scene scene = Scene.of(1, Map.of());
        scene.grant(FLEET);
        scene.source.cluster.network.setCensor(message -> message.hasLocateReply()
                ? message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.UNAVAILABLE, "the home is down"))
                        .build()
                : message);
        scene.world.runFor(10 * SECONDS);
        scene.grant();

        assertThat(scene.ask(Definitions::readGrants).getGrantsList()).isEmpty();
        assertThat(scene.ask(AsyncClient::status).getMirror().getLagMs()).isGreaterThan(8000);
    }

    @Test
    void aGrantThatTheStandbysWrongClockHasEndedWorksOnceThatIsRight() {
        Scene scene = Scene.of(1, Map.of());
        long day = Duration.ofDays(1).toSeconds();
        AccessGrant grant = FLEET.toBuilder()
                .setTermS(day)
                .setEndsS(scene.source.client.computer.wallMicros() / 1_000_000 + day)
                .build();
        scene.grant(grant);
        for (long leap : List.of(2 * day, -2 * day)) {
            scene.standby.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(leap * SECONDS));
            scene.world.runFor(5 * SECONDS);
            scene.standby.catchUp();
        }

        assertThat(scene.ask(Definitions::readGrants).getGrantsList()).containsExactly(grant);
    }

    @Test
    void wallClocksThatAreBehindHideNoLag() {
        Scene scene = Scene.of(1, Map.of());
        for (Machine machine : Iterables.concat(scene.source.cluster.machines, scene.standby.cluster.machines)) {
            machine.computer.jumpWallClock(-3600 * SECONDS);
        }
        // The mirror is heard, but gets no further.
        scene.source.cluster.network.setCensor(message -> message.hasLocateReply()
                ? message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.UNAVAILABLE, "the home is down"))
                        .build()
                : message);
        scene.world.runFor(20 * SECONDS);
        scene.standby.killMirrors();
        scene.world.runFor(20 * SECONDS);

        assertThat(scene.ask(AsyncClient::status).getMirror().getLagMs()).isBetween(33_000L, 43_000L);
        assertThat(call(scene.source, AsyncClient::status).join().getReaders(0).getLagMs())
                .isBetween(33_000L, 43_000L);
    }

    @Test
    void aStandbyIsNoSource() {
        Scene scene = Scene.of(1, Map.of());
        CompletableFuture<Void> second = new StandbyRegion(scene.standby.cluster).startMirror();
        scene.world.runFor(5 * SECONDS);

        assertThat(second.exceptionNow()).hasMessageContaining("itself a standby");
    }

    /** The server that is left has missed a write, and the control range loses its grants. */
    @ParameterizedTest
    @CsvSource({"true,true", "false,true", "true,false", "false,false"})
    void whatARecoveryOfTheSourceHasLostStaysOnTheStandbyUntilThatIsAccepted(boolean mirrorRuns, boolean upgraded) {
        Scene scene = Scene.unmirrored(1, Map.of(), upgraded ? Rollout.NEW : Rollout.OLD);
        CompletableFuture<Void> first = scene.standby.startMirror();
        List<Machine> servers = scene.source.cluster.machines;
        scene.standby.catchUp();
        servers.getFirst().stop(false);
        scene.world.runFor(5 * SECONDS);
        scene.write(Write.put("orders", "a", 1, 2, new byte[0]));
        scene.grant(FLEET);
        scene.standby.catchUp();
        if (!mirrorRuns) {
            scene.standby.killMirrors();
        }
        for (Machine lost : servers.subList(1, 3)) {
            lost.stop(true);
            lost.wipe();
        }
        servers.forEach(Machine::start);
        scene.world.runFor(10 * SECONDS);
        var _ = new Operator(scene.source.cluster).recover();
        scene.world.runFor(10 * SECONDS);
        long epoch = call(scene.source, AsyncClient::lastRecovery).join();
        CompletableFuture<Void> second = scene.standby.startMirror(epoch + 1);
        scene.world.runFor(10 * SECONDS);

        assertThat(first.isCompletedExceptionally()).isEqualTo(mirrorRuns);
        assertThat(second.exceptionNow()).hasMessageEndingWith("--accept-recovery " + epoch);
        assertThat(scene.<Long>ask(client -> client.count("orders"))).isOne();
        assertThat(scene.ask(Definitions::readGrants).getGrantsList()).containsExactly(FLEET);

        var _ = scene.standby.startMirror(epoch);
        scene.standby.catchUp();
        scene.standby.killMirrors();
        scene.mirror();
        assertThat(scene.<Long>ask(client -> client.count("orders"))).isZero();
        scene.assertEqual();
    }

    /** Definitions are copied beside the stream, and must not get ahead of it. */
    @ParameterizedTest
    @CsvSource({"true,item", "true,grant", "true,policy", "false,item", "false,grant", "false,policy"})
    void soDoesWhatTheSourceHasLostWhenItsDisksWerePutBack(boolean mirrorRuns, String lost) {
        Scene scene = Scene.unmirrored(1, Map.of());
        CompletableFuture<Void> first = scene.standby.startMirror();
        List<Machine> servers = scene.source.cluster.machines;
        scene.standby.catchUp();
        Map<Machine, DiskImage> copies = Maps.toMap(servers, machine -> machine.drive.image.copy());
        scene.write(Write.put("orders", "a", 1, 2, new byte[0]));
        if (lost.equals("grant")) {
            scene.grant(FLEET);
        } else if (lost.equals("policy")) {
            call(scene.source, client -> client.setProtected("vault", true)).join();
        }
        scene.world.runFor(2 * SECONDS);
        if (!mirrorRuns) {
            scene.standby.killMirrors();
        }
        servers.forEach(machine -> machine.stop(true));
        copies.forEach(Machine::restore);
        servers.forEach(Machine::start);
        scene.world.runFor(30 * SECONDS);
        CompletableFuture<Void> second = scene.standby.startMirror(1);
        scene.world.runFor(10 * SECONDS);

        assertThat(scene.<Long>ask(client -> client.count("orders"))).isOne();
        assertThat(scene.ask(Definitions::readGrants).getGrantsCount()).isEqualTo(lost.equals("grant") ? 1 : 0);
        assertThat(scene.ask(AsyncClient::survey).protectedLayers()).hasSize(lost.equals("policy") ? 1 : 0);
        assertThat(first.isCompletedExceptionally()).isEqualTo(mirrorRuns);
        long number = scene.ask(AsyncClient::status).getMirror().getCompleteUntilMs();
        assertThat(second.exceptionNow()).hasMessageEndingWith("--accept-recovery " + number);

        var _ = scene.standby.startMirror(number);
        scene.standby.catchUp();
        assertThat(scene.<Long>ask(client -> client.count("orders"))).isZero();
        scene.assertEqual();
    }

    private static List<Item> lasting(SimClient client) {
        return client.readNow(Question.export(List.of())).hits().stream()
                .map(Hit::item)
                .filter(item -> item.timeLeft() == null)
                .toList();
    }
}
