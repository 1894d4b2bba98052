package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Meander's circles through its gateway, one request at a time on each kept-alive connection. */
final class Http implements Contender, Contender.Session {
    private final Meander meander;
    private final String url;

    Http(Meander meander) {
        this.meander = meander;
        this.url = meander.cluster.http();
        System.setProperty("http.maxConnections", Integer.toString(Trial.SINGLES));
    }

    @Override
    public String name() {
        return "meander-http";
    }

    @Override
    public double toleranceMeters() {
        return 0;
    }

    @Override
    public List<ProcessHandle> processes() {
        return meander.processes(Stream.concat(meander.cluster.names().stream(), Stream.of(LocalCluster.GATEWAY)));
    }

    @Override
    public Session open() {
        return this;
    }

    @Override
    public long count(List<Ask> asks) throws IOException {
        long items = 0;
        for (Ask ask : asks) {
            String body = new String(get(ask), ISO_8859_1);
            items += Long.parseLong(body.substring(body.lastIndexOf(':') + 1, body.lastIndexOf('}')));
        }
        return items;
    }

    @Override
    public void find(Ask ask, Consumer<Spot> found) throws IOException {
        for (JsonNode item : JsonMapper.shared().readTree(get(ask)).path("items")) {
            found.accept(new Spot(
                    item.path("id").asString(),
                    item.path("lat").asDouble(),
                    item.path("lon").asDouble()));
        }
    }

    @Override
    public void close() {}

    private byte[] get(Ask ask) throws IOException {
        URI uri = URI.create(url + "/v1/near?values=false&layer=" + ask.layer() + "&lat="
                + ask.centre().lat() + "&lon=" + ask.centre().lon() + "&radius_m=" + ask.radiusMeters());
        try (InputStream body = uri.toURL().openStream()) {
            return body.readAllBytes();
        }
    }
}
