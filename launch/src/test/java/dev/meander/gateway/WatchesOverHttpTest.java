package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ClientOptions;
import dev.meander.client.Fences;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.net.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Watches and fences, on real servers. */
@ExtendWith(Rig.Shared.class)
class WatchesOverHttpTest {
    private static final String SQUARE = "{'type':'Polygon','coordinates':[[[0,0],[3,0],[3,3],[0,3],[0,0]]]}";
    private static final String POINT = "'geometry':{'type':'Point','coordinates':[2,1]}";

    private final Rig rig;
    private final Http http;

    WatchesOverHttpTest(Rig rig) {
        this.rig = rig;
        this.http = rig.http;
    }

    @Test
    void aWatchGoesOnThroughAnotherGateway() {
        String path = "/v1/watch?layer=watched&where=n%3E5&filter=n%3C9";
        String first = put("watched", "{'lat':1,'lon':2,'value':'v\\n','fields':{'n':6}}");
        Events before;
        try (Gateway stopping = rig.gateway(Duration.ofSeconds(10), 1 << 20)) {
            before = new Events(new Http(stopping), "POST", path, SQUARE, "");
            assertThat(before.next())
                    .isEqualTo("enter {'layer':'watched','id':'a','lat':1.0,'lon':2.0,'version':'" + first
                            + "','value':'v\\n','fields':{'n':6}}");
            assertThat(before.next()).isEqualTo("ready {}");
            put("watched", "{'lat':2,'lon':2,'fields':{'n':7}}");
            assertThat(before.next()).startsWith("update {'layer':'watched','id':'a','lat':2.0");
        }
        assertThatThrownBy(before::next).isInstanceOf(UncheckedIOException.class);

        String unfit = put("watched", "{'lat':2,'lon':2,'fields':{'n':9}}");
        try (Events after = new Events(http, "POST", path, SQUARE, before.id)) {
            assertThat(after.next())
                    .isEqualTo("leave {'layer':'watched','id':'a','version':'" + unfit + "','op':'put'}");
            assertThat(after.next()).isEqualTo("ready {}");
        }
    }

    @Test
    void aQuietWatchGivesAnEventSourceItsCursorWithData() {
        try (Events events = new Events(http, "POST", "/v1/watch?layer=quiet", SQUARE, "")) {
            assertThat(events.next()).isEqualTo("ready {}");
            assertThat(events.lines.next() + events.lines.next()).matches("data: \\{}id: \\S+");
        }
    }

    @Test
    void noEventHoldsACharacterThatEndsALine() {
        put("breaks", "{'lat':1,'lon':2,'value':'é\\u0085Å\\n\\u2028\\u2027\\u2029'}");
        try (Events events = new Events(http, "POST", "/v1/watch?layer=breaks", SQUARE, "")) {
            assertThat(events.next()).contains("'value':'é\\u0085Å\\n\\u2028‧\\u2029'");
        }
    }

    @Test
    void aBrowserThatResumesInAnOutageIsNotToldToGiveUp() throws IOException {
        String watch = "/v1/watch?layer=out&lat=1&lon=2&radius_m=3";
        try (Events before = new Events(http, "GET", watch, "", "");
                ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Gateway alone = Gateway.start(new GatewayConfig(
                        ClientOptions.of("127.0.0.1:" + silent.getLocalPort()).withTimeout(Duration.ofMillis(300)),
                        "127.0.0.1:0",
                        "127.0.0.1:0",
                        1,
                        Security.none(),
                        64 << 20))) {
            assertThat(before.next()).isEqualTo("ready {}");
            Http cutOff = new Http(alone);
            String request =
                    "GET " + watch + " HTTP/1.1\r\nHost: localhost\r\nLast-Event-ID: " + before.id + "\r\n\r\n";

            assertThat(Http.raw(cutOff.port(), request))
                    .startsWith("HTTP/1.1 200")
                    .contains("event: error", "unavailable")
                    .endsWith("\r\n0\r\n\r\n");
            assertThat(cutOff.get(watch).status()).isEqualTo(503);
        }
    }

    @Test
    void aDropIsALeaveForEachItem() {
        Rig.fill(rig.client, "doomed", 8000, 10, 10, "");
        try (Events events = new Events(
                http, "GET", "/v1/watch?layer=doomed&south=9&west=9&north=12&east=12&values=false", "", "")) {
            assertThat(events.next(8000))
                    .hasSize(8000)
                    .allMatch(event -> event.startsWith("enter") && !event.contains("value"));
            assertThat(events.next()).startsWith("ready");
            rig.client.dropLayer("doomed");
            assertThat(events.next(8000)).hasSize(8000).allMatch(event -> event.endsWith("'op':'drop'}"));
        }
    }

    @Test
    void aFenceIsNamedByItsFeaturesId() {
        String fences = collection("{'id':'sq\\u00e9','geometry':" + SQUARE + "},{'type':'Feature','id':7," + POINT
                + ",'properties':{'id':[],'radius_m':50}}");
        try (Events events = new Events(http, "POST", "/v1/fences?layer=fenced", fences, "")) {
            assertThat(events.next()).isEqualTo("ready {}");
            put("fenced", "{'lat':1,'lon':2}");
            put("fenced", "{'lat':2,'lon':2}");
            rig.client.delete("fenced", "a");

            assertThat(events.next()).startsWith("enter").endsWith("'fence':'sqé'}");
            assertThat(events.next()).startsWith("enter").endsWith("'fence':7}");
            assertThat(events.next()).startsWith("leave").endsWith("'op':'put','fence':7}");
            assertThat(events.next()).startsWith("leave").endsWith("'op':'delete','fence':'sqé'}");
        }
    }

    @Test
    void aCursorOfFencesGoesOnInJava() {
        String circle = "{'id':'dock'," + POINT + ",'properties':{'radius_m':50}}";
        String cursor;
        try (Events events = new Events(http, "POST", "/v1/fences?layer=crossing", collection(circle), "")) {
            assertThat(events.next()).isEqualTo("ready {}");
            cursor = events.id;
        }
        put("crossing", "{'lat':1,'lon':2}");

        Fences fences = Fences.builder().circle("dock", 1, 2, 50).build();
        List<WatchEvent> events = new ArrayList<>();
        rig.client.watch(Watch.of(fences, List.of("crossing")).after(cursor), page -> !events.addAll(page.events()));

        assertThat(events.getFirst().type()).isEqualTo(WatchEvent.Type.ENTER);
        assertThat(events.getFirst().fence()).isEqualTo("dock");
    }

    @Test
    void badInputIsNamed() {
        http.get("/v1/watch?lat=1&lon=2").isInvalid("radius_m is missing");
        http.get("/v1/watch?lat=1&lon=2&radius_m=3&limit=4").isInvalid("unknown parameter");
        http.get("/v1/watch?lat=1&lon=2&radius_m=3", "Last-Event-ID", "x").isInvalid("malformed");
        String circle = "{'id':1," + POINT + ",'properties':{'radius_m':5}}";
        Map.of(
                        SQUARE,
                        "FeatureCollection",
                        "[]",
                        "FeatureCollection",
                        collection(""),
                        "at least one",
                        collection("{'geometry':" + SQUARE + "}"),
                        "feature 1: a fence is a Feature with an id",
                        collection("{'id':1," + POINT + "}"),
                        "radius_m",
                        collection(circle.replace("5", "-5")),
                        "radius",
                        collection(circle + "," + circle),
                        "feature 2: an earlier fence has the same id")
                .forEach((body, cause) -> http.send("POST", "/v1/fences", body).isInvalid(cause));
    }

    private static String collection(String features) {
        return "{'features':[" + features + "],'type':'FeatureCollection'}";
    }

    private String put(String layer, String item) {
        return http.send("PUT", Http.item(layer, "a"), item).ok().get("version").asString();
    }

    private static final class Events implements AutoCloseable {
        private final Stream<String> body;
        private final Iterator<String> lines;
        String id;

        Events(Http http, String method, String path, String content, String lastId) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(http.base() + path))
                    .method(method, HttpRequest.BodyPublishers.ofString(content.replace('\'', '"')))
                    .headers("Last-Event-ID", lastId, "Accept", "text/event-stream", "Accept-Encoding", "gzip")
                    .build();
            HttpResponse<Stream<String>> response = http.client()
                    .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                    .join();
            assertThat(response.headers().firstValue("content-type")).hasValue("text/event-stream; charset=utf-8");
            body = response.body();
            lines = body.iterator();
            id = lastId;
        }

        Set<String> next(int count) {
            return Stream.generate(this::next).limit(count).collect(Collectors.toSet());
        }

        /** Its name and data, with single quotes. A minute of only cursors is a failure. */
        String next() {
            for (int quiet = 0; quiet < 12; quiet++) {
                String first = lines.next();
                String event = first.equals("data: {}") ? "" : first + lines.next();
                String last = lines.next();
                assertThat(last).startsWith("id: ");
                assertThat(lines.next()).isEmpty();
                id = last.substring("id: ".length());
                if (!event.isEmpty()) {
                    return event.replaceFirst("event: (\\w+)data:", "$1").replace('"', '\'');
                }
            }
            throw new AssertionError("no event has come");
        }

        @Override
        public void close() {
            body.close();
        }
    }
}
