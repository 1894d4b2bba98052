package dev.meander.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Asks a gateway as any HTTP client would, and digests the answer as it streams in. */
public final class HttpSearch implements AutoCloseable {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String gateway;
    private final String layers;

    public HttpSearch(String gateway, Collection<String> layers) {
        this.gateway = gateway.replaceAll("/$", "");
        this.layers = layers.stream()
                .map(layer -> "&layer=" + URLEncoder.encode(layer, UTF_8))
                .collect(Collectors.joining());
    }

    public Digest ask(BruteForce.Question question) throws IOException, InterruptedException {
        URI uri = URI.create(gateway + "/v1/near?lat=" + question.centre().lat() + "&lon="
                + question.centre().lon() + "&radius_m=" + question.radiusMeters() + "&values=" + question.withValues()
                + layers);
        HttpResponse<InputStream> response = http.send(
                HttpRequest.newBuilder(uri).timeout(Duration.ofMinutes(1)).build(),
                HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = response.body()) {
            if (response.statusCode() != 200) {
                throw new IOException(response.statusCode() + " " + new String(body.readNBytes(500), UTF_8));
            }
            return read(JsonMapper.shared().createParser(body));
        } catch (JacksonException e) {
            throw new IOException(e.getOriginalMessage(), e);
        }
    }

    @Override
    public void close() {
        http.close();
    }

    private static Digest read(JsonParser json) {
        Digest digest = new Digest();
        json.nextToken();
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            if (name.equals("items")) {
                while (json.nextToken() == JsonToken.START_OBJECT) {
                    readItem(json, digest);
                }
            } else {
                json.skipChildren();
            }
        }
        return digest;
    }

    private static void readItem(JsonParser json, Digest digest) {
        String layer = "";
        String id = "";
        double lat = Double.NaN;
        double lon = Double.NaN;
        byte[] value = {};
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            switch (name) {
                case "layer" -> layer = json.getString();
                case "id" -> id = json.getString();
                case "lat" -> lat = json.getDoubleValue();
                case "lon" -> lon = json.getDoubleValue();
                case "value" -> value = json.getString().getBytes(UTF_8);
                case "value_base64" -> value = json.getBinaryValue();
                default -> json.skipChildren();
            }
        }
        digest.add(layer, id, lat, lon, value);
    }
}
