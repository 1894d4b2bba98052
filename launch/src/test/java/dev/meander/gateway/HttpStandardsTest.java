package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What RFC 9110 and RFC 9112 ask of a server. */
@ExtendWith(Rig.Shared.class)
class HttpStandardsTest {
    private static final String ITEM = Http.item("standards", "0");
    private static final String NEAR = "/v1/near?lat=-40&lon=-40&radius_m=1e6&layer=standards";

    private static Http http;

    @BeforeAll
    static void fill(Rig rig) {
        http = rig.http;
        Rig.fill(rig.client, "standards", 2000, -40, -40, "v".repeat(200));
    }

    private static String raw(String line, String fields) throws IOException {
        return Http.raw(http.port(), line + " HTTP/1.1\r\nHost: localhost\r\n" + fields + "\r\n");
    }

    @Test
    void everyResponseHasADate() throws IOException {
        for (String path : List.of("/healthz", "/nowhere", NEAR)) {
            String date = raw("GET " + path, "").replaceFirst("(?s).*?\r\ndate: (\\w+, \\d\\d .*? GMT)\r\n.*", "$1");
            assertThat(ZonedDateTime.parse(date, DateTimeFormatter.RFC_1123_DATE_TIME))
                    .isCloseTo(ZonedDateTime.now(ZoneOffset.UTC), within(1, MINUTES));
        }
    }

    @Test
    void aWrongMethodIsToldTheRightOnes() throws IOException {
        assertThat(raw("POST /v1/near", "")).startsWith("HTTP/1.1 405").contains("\r\nallow: GET, HEAD\r\n");
    }

    @Test
    void headIsGetWithoutTheBody() throws IOException {
        String id = "X-Request-Id: same\r\n";
        for (String path : List.of(ITEM, NEAR + "&limit=2", NEAR, NEAR + "&sort=id")) {
            String whole = raw("GET " + path, id).replaceFirst("date: .*\r\n", "");
            assertThat(raw("HEAD " + path, id).replaceFirst("date: .*\r\n", ""))
                    .isEqualTo(whole.substring(0, whole.indexOf("\r\n\r\n") + 4));
        }
        assertThat(raw("HEAD " + NEAR, "\r\nGET /healthz HTTP/1.1\r\nHost: localhost\r\n"))
                .contains("\r\n\r\nHTTP/1.1 200")
                .endsWith("{\"ok\":true}");
    }

    @Test
    void anAbsoluteTargetNamesTheHost() throws IOException {
        assertThat(raw("GET HTTP://localhost:1" + ITEM + "?values=false", "")).startsWith("HTTP/1.1 200");
        assertThat(raw("GET http://localhost", "")).contains("text/html");
        assertThat(raw("GET http://rebound.test" + ITEM, "")).startsWith("HTTP/1.1 401");
        assertThat(raw("GET http://user@localhost" + ITEM, "")).startsWith("HTTP/1.1 400");
    }

    @Test
    void thereMustBeOneHost() throws IOException {
        for (String fields : List.of("", "Host: localhost\r\nHost: localhost\r\n", "Host: a b\r\n")) {
            assertThat(Http.raw(http.port(), "GET /healthz HTTP/1.1\r\n" + fields + "\r\n"))
                    .startsWith("HTTP/1.1 400")
                    .contains("Host");
        }
        assertThat(Http.raw(http.port(), "GET /healthz HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    }

    @Test
    void largeAnswersAreGzippedForThoseWhoAsk() throws IOException {
        for (String path : List.of(NEAR + "&limit=200", NEAR + "&sort=distance", "/map/leaflet.js")) {
            HttpResponse<InputStream> response = http.client()
                    .sendAsync(
                            HttpRequest.newBuilder(URI.create(http.base() + path))
                                    .header("Accept-Encoding", "br, GZIP;q=0.5")
                                    .build(),
                            HttpResponse.BodyHandlers.ofInputStream())
                    .join();
            assertThat(response.headers().firstValue("content-encoding")).hasValue("gzip");
            assertThat(new GZIPInputStream(response.body()).readAllBytes())
                    .asString(UTF_8)
                    .isEqualTo(http.get(path).body());
        }
        assertThat(raw("GET " + NEAR, "Accept-Encoding: *, gzip;q=0.0\r\n")).doesNotContain("content-encoding");
    }

    @Test
    void aBodyMayBeGzipped() throws IOException {
        assertThat(put("gzip", gzip("{\"lat\":1,\"lon\":2,\"value\":\"packed\"}")))
                .startsWith("HTTP/1.1 200");
        assertThat(http.get(Http.item("standards-gzip", "a")).body()).contains("packed");
        assertThat(put("gzip", gzip(" ".repeat(17 << 20)))).startsWith("HTTP/1.1 413");
        assertThat(put("gzip", "{}")).startsWith("HTTP/1.1 400");
        assertThat(put("br", "{}")).startsWith("HTTP/1.1 415").contains("accept-encoding: gzip");
    }

    @Test
    void anObjectAsAValueIsStoredAsItsText() {
        String path = Http.item("standards-json", "a");
        http.send("PUT", path, "{'value': {'price': 1.10, 'tags': ['é', 1e999, null]}, 'lat':1,'lon':2}")
                .ok();
        assertThat(http.get(path).ok().get("value").asString())
                .isEqualTo("{\"price\":1.10,\"tags\":[\"é\",1e999,null]}");
    }

    private static String put(String coding, String body) throws IOException {
        return Http.raw(
                http.port(),
                "PUT %s HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(Http.item("standards-gzip", "a"), coding, body.length(), body));
    }

    /** One character a byte. */
    private static String gzip(String text) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(text.getBytes(UTF_8));
        }
        return packed.toString(ISO_8859_1);
    }
}
