package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ManyServers.Trouble;
import org.junit.jupiter.api.Test;

/** Messages stand in for the client's processor time, which {@link LateCallsBenchmark} measures. */
class LateSearchCostTest {
    @Test
    void aLateSearchTakesAboutAsManyMessagesAsAPromptOne() {
        long prompt = messagesOfSearches(Trouble.NONE);
        long late = messagesOfSearches(Trouble.NARROW);

        assertThat(late).as("messages of late searches").isLessThan(prompt * 11 / 10);
    }

    private static long messagesOfSearches(Trouble trouble) {
        ManyServers servers = new ManyServers(1000);
        search(servers, 3000);
        servers.messages = 0;
        servers.trouble = trouble;
        search(servers, 10_000);
        servers.loop.runFor(15_000 * MS);
        return servers.messages;
    }

    private static void search(ManyServers servers, int times) {
        for (int i = 0; i < times; i++) {
            var unused = servers.search();
            servers.loop.runFor(MS);
        }
    }
}
