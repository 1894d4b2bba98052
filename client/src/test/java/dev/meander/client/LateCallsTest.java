package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.meander.protocol.Calls;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LateCallsTest {
    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final Calls calls = new Calls(cluster.loop, cluster);
    private final List<String> ended = new ArrayList<>();

    @Test
    void aSearchCostsNoMoreForTheOthersThatAwaitAWitness() {
        assertThat(clockReadsPerSearch(1000)).isLessThan(1.5 * clockReadsPerSearch(1));
    }

    @Test
    void aSearchThatOnlyWaitsIsNotPlannedAgain() {
        AsyncClient client = cluster.client();
        cluster.quietNanos = 0;
        bytesPerSearch(client, 500 * MS); // Loads the classes.

        long perReview = (bytesPerSearch(client, 2500 * MS) - bytesPerSearch(client, 500 * MS)) / 20;

        assertThat(perReview).isLessThan(400);
    }

    @Test
    void callsThatTimeOutTogetherFailInTheOrderOfTheirSending() {
        cluster.server(1).frozen = true;
        ping("patient", 1, 500 * MS);
        ping("first", 1, 50 * MS);
        ping("second", 1, 45 * MS);
        ping("third", 1, 45 * MS);
        ping("answered", 2, 45 * MS);

        cluster.loop.runFor(100 * MS);
        assertThat(ended).containsExactly("answered", "first", "second", "third");
        cluster.loop.runFor(500 * MS);
        assertThat(ended).hasSize(5).endsWith("patient");
    }

    @Test
    void aLinkThatClosesFailsOnlyItsOwnCallsAndEachOnce() {
        cluster.server(1).frozen = true;
        cluster.server(2).frozen = true;
        ping("first", 1, 500 * MS);
        ping("other", 2, 100 * MS);
        ping("second", 1, 100 * MS);

        cluster.kill(1);
        cluster.loop.runFor(MS);
        assertThat(ended).containsExactly("first", "second");
        cluster.loop.runFor(1000 * MS);
        assertThat(ended).containsExactly("first", "second", "other");
    }

    private void ping(String name, int server, long timeoutNanos) {
        Message.Builder ping = Message.newBuilder().setPing(Ping.getDefaultInstance());
        calls.call("n:" + server, ping, timeoutNanos, reply -> ended.add(name));
    }

    private static double clockReadsPerSearch(int atOnce) {
        ManyServers servers = new ManyServers(1000);
        for (int sent = 0; sent < 5000; sent += atOnce) {
            Stream.generate(servers::search).limit(atOnce).toList().forEach(servers.loop::await);
        }
        return servers.loop.clockReads / 5000.0;
    }

    private long bytesPerSearch(AsyncClient client, long delayNanos) {
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).replyDelayNanos = delayNanos;
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Stream.generate(() -> client.search(Search.circle(10, 10, 1000)))
                .limit(100)
                .toList()
                .forEach(cluster.loop::await);
        return (threads.getCurrentThreadAllocatedBytes() - before) / 100;
    }
}
