package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacketsTest {
    private static final int RATE = 5000;

    /** With no liking for the links that owe one, there are 0.78 for each search. */
    @Test
    void amongManyServersMostAcknowledgementsRideOnTheNextRequest() {
        ManyServers servers = new ManyServers(RATE);
        search(servers);
        long before = servers.bareAcks;

        search(servers);

        assertThat((servers.bareAcks - before) / (2.0 * RATE)).isLessThan(0.6);
    }

    private static void search(ManyServers servers) {
        for (int i = 0; i < 2 * RATE; i++) {
            var unused = servers.search();
            servers.loop.runFor(1000 * MS / RATE);
        }
    }
}
