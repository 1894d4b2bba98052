package dev.meander.cli;

import static dev.meander.cli.Run.on;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.MeanderClient;
import dev.meander.client.Write;
import dev.meander.launch.LocalCluster;
import dev.meander.protocol.KeptVersions;
import dev.meander.testkit.KnownIssue;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ExpireCommandTest {
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Instant LONG_AGO = Instant.parse("2001-01-01T00:00:00Z");
    private static final Duration OUTAGE = Duration.ofSeconds(15);

    /** The machine in fact stays on. The command sees that, so the test goes past its check to change the items. */
    @Test
    void anItemOfAPromotedClusterIsDatedWithoutTheLeadOfItsVersion() {
        Instant now = Instant.parse("2027-01-10T12:00:00Z");
        long micros = now.toEpochMilli() * 1000;
        long hourAgo = micros - HOUR.toMillis() * 1000;
        long lead = KeptVersions.LEAD_MICROS;

        for (long version : new long[] {hourAgo, hourAgo + lead, hourAgo + 2 * lead}) {
            assertThat(Outages.writtenAt(version, micros + 2 * lead, now)).isEqualTo(now.minus(HOUR));
        }
        assertThat(Outages.writtenAt(hourAgo + lead * 3 / 4, micros + lead * 3 / 4, now))
                .as("a clock that has leapt")
                .isAfter(now);
    }

    @Test
    void anOutageIsTakenOnceOffTheItemsFromBeforeIt(@TempDir Path dir) throws InterruptedException {
        LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), 1, Map.of());
        cluster.start();
        try (MeanderClient client = cluster.connect()) {
            Instant before = Instant.now().minusSeconds(1);
            client.write(put("lasting"));
            client.write(put("long").ttl(HOUR));
            client.write(put("short").ttl(OUTAGE.multipliedBy(2)));
            Instant from = Instant.now().plusSeconds(1);
            Instant until = from.plus(OUTAGE);
            Thread.sleep(OUTAGE.plusSeconds(2));
            long newer = client.write(put("newer").ttl(HOUR)).version();

            on(cluster.dir(), "expire", "--off-from", from, "--off-until", until, "--apply")
                    .exits(Exit.INVALID, "has been on since");
            on(cluster.dir(), "expire", "--off-from", from, "--off-until", until.plus(HOUR), "--apply")
                    .exits(Exit.INVALID, "in the past");
            assertThat(on(cluster.dir(), "expire", "--off-from", LONG_AGO, "--off-until", LONG_AGO.plus(HOUR))
                            .ok()
                            .out())
                    .contains("Overdue: 0. To be shortened: 0.");
            assertThatThrownBy(() -> new Outages(List.of(before), List.of(until)).takeOff(client, true))
                    .hasMessageContaining("not all machines were off");

            Outages outage = new Outages(List.of(from), List.of(until));
            outage.takeOff(client, false);
            assertThat(List.of(outage.deleted, outage.shortened)).containsOnly(1L);
            assertThat(client.get("a", "short")).isPresent();

            for (long changes : new long[] {1, 0}) {
                outage.takeOff(client, true);
                assertThat(List.of(outage.deleted, outage.shortened)).containsOnly(changes);
            }
            assertThat(client.get("a", "short")).isEmpty();
            assertThat(client.get("a", "lasting").orElseThrow().timeLeft()).isNull();
            assertThat(client.get("a", "newer").orElseThrow().version()).isEqualTo(newer);
            assertThat(client.get("a", "long").orElseThrow().timeLeft())
                    .isCloseTo(HOUR.minus(OUTAGE).minus(Duration.between(from, Instant.now())), Duration.ofSeconds(5));

            // The run for the first of two outages makes every item look as if it had been written after the second.
            Outages second = new Outages(List.of(until), List.of(until.plusMillis(500)));
            second.takeOff(client, false);
            KnownIssue.shows(
                    "a second outage",
                    () -> assertThat(second.shortened).as("a second outage").isOne());
        } finally {
            cluster.kill();
        }
    }

    @Test
    void oneRunTakesEachOfTwoOutagesOffTheItemsFromBeforeIt(@TempDir Path dir) throws InterruptedException {
        LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), 1, Map.of());
        cluster.start();
        try (MeanderClient client = cluster.connect()) {
            Duration each = Duration.ofSeconds(4);
            List<String> ids = List.of("first", "second");
            List<Instant> from = new ArrayList<>();
            for (String id : ids) {
                client.write(put(id).ttl(HOUR));
                from.add(Instant.now().plusSeconds(1));
                Thread.sleep(each.plusSeconds(2));
            }
            List<Instant> until = from.stream().map(start -> start.plus(each)).toList();
            on(
                            cluster.dir(),
                            "expire",
                            "--off-from",
                            from.get(0),
                            "--off-from",
                            from.get(1),
                            "--off-until",
                            until.get(0))
                    .exits(Exit.INVALID, "needs its --off-until");
            on(
                            cluster.dir(),
                            "expire",
                            "--off-from",
                            LONG_AGO,
                            "--off-until",
                            LONG_AGO.plus(HOUR),
                            "--off-from",
                            from.get(1),
                            "--off-until",
                            until.get(1))
                    .exits(Exit.INVALID, "has been on since");
            Instant began = Instant.now();
            List<Duration> before = ids.stream().map(id -> timeLeft(client, id)).toList();

            new Outages(from, until).takeOff(client, true);

            for (int i = 0; i < 2; i++) {
                Duration taken = before.get(i).minus(timeLeft(client, ids.get(i)));
                Duration missed = each.multipliedBy(2 - i);
                assertThat(taken)
                        .isBetween(
                                missed.minusSeconds(2),
                                missed.plus(Duration.between(began, Instant.now()))
                                        .plusSeconds(1));
            }
        } finally {
            cluster.kill();
        }
    }

    private static Duration timeLeft(MeanderClient client, String id) {
        return requireNonNull(client.get("a", id).orElseThrow().timeLeft());
    }

    private static Write put(String id) {
        return Write.put("a", id, 1, 2, new byte[0]);
    }
}
