package dev.meander.check.fault;

import static dev.meander.check.history.Promise.WHOLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.check.history.Place;
import dev.meander.check.load.Hoard;
import dev.meander.check.load.Tasks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Requests that would exhaust the memory of a server or the gateway, if it let them. */
record Burdens(Outages outages, Health health, RandomGenerator random) {
    /** Their replies come to twice the gateway's heap. */
    private static final int DEAF_CALLERS = 1000;

    /** Each server is given three times its {@code memory.mb}, and one restarts with it. */
    String tooMuchData(String server) {
        Rig rig = outages.rig();
        long megabytes = rig.megabytesBeyondMemory();
        Hoard hoard = outages.probes().hoard(random);
        outages.recorder().expect(WHOLE, "data beyond memory.mb was saved", hoard.fill(megabytes), outages.trouble());
        rig.kill(List.of(server));
        rig.start(List.of(server));
        outages.recorder().expect(WHOLE, "  and searched", hoard.search(), outages.trouble());
        health.await();
        outages.recorder().expect(WHOLE, "  and deleted", hoard.clear(), outages.trouble());
        return megabytes + " MB";
    }

    String deafCallers() throws IOException {
        URI gateway = URI.create(outages.rig().cluster.http());
        List<Place> sample = outages.sample(random);
        Hoard hoard = outages.probes().hoard(random);
        boolean served = hoard.fill(1);
        byte[] request = ("GET " + hoard.pathOfLargest() + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8);
        List<Socket> callers = new ArrayList<>();
        try {
            while (callers.size() < DEAF_CALLERS) {
                Socket caller = new Socket();
                callers.add(caller);
                caller.setReceiveBufferSize(4096);
                caller.connect(new InetSocketAddress(gateway.getHost(), gateway.getPort()));
                caller.getOutputStream().write(request);
            }
            Tasks.sleep(Duration.ofSeconds(5));
            served &= sample.stream().allMatch(outages.probes()::searchOverHttp);
        } finally {
            for (Socket caller : callers) {
                caller.close();
            }
        }
        outages.recorder()
                .expect(WHOLE, "the gateway served beside callers that did not read", served && hoard.clear(), "");
        return DEAF_CALLERS + " of them";
    }
}
