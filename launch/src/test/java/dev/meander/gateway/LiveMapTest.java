package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.net.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** The map, and another site's page, in headless Chromium. */
@ExtendWith(Rig.Shared.class)
class LiveMapTest extends InBrowser {
    @Test
    void showsServersASearchAndASplit(Rig rig) {
        rig.client.put(MARKUP, MARKUP, -30, 20, MARKUP.getBytes(UTF_8));
        browser.get(rig.http.base() + "/#-30,20,7");
        Rig.await("the status is shown", () -> text("#health").equals("3 of 3 servers up"));
        assertThat(text("#nodes")).contains(rig.cluster.names());
        assertThat(paintedTiles()).isPositive();
        long groundTiles = paintedTiles();

        browser.findElement(By.id("map")).click();
        Rig.await("the answer is shown", () -> text("#summary").startsWith("1 item within"));
        Rig.await("its value is shown", () -> text("#results").contains(MARKUP + "/" + MARKUP + MARKUP));
        assertThat(text("#asked")).matches("\\d+ ranges?, \\d servers? asked(n\\d)+");
        assertThat(paintedTiles()).as("the covering").isGreaterThan(groundTiles);
        new Actions(browser)
                .moveToElement(browser.findElement(By.id("map")), 1, 0)
                .perform();
        Rig.await("the item's tooltip is shown", () -> text(".leaflet-tooltip").contains(MARKUP));
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();

        Rig.fill(rig.client, "crowd", 6000, -31, 19, "");
        Rig.await("the split is announced", () -> text("#events").contains("split"));
        assertThat(browser.manage().logs().get("browser").getAll())
                .filteredOn(entry -> entry.getLevel().equals(Level.SEVERE))
                .isEmpty();
    }

    @Test
    void drawsTheShapesInViewAndThoseAroundIt(Rig rig) {
        String outline = "{'geometry':{'type':'Polygon','coordinates':[[[%s,60],[%s,60],[-100,%s],[%1$s,60]]]}}";
        rig.http
                .send("PUT", Http.item("outlined", "small"), outline.formatted(-100.01, -99.99, 60.01))
                .ok();
        rig.http
                .send(
                        "PUT",
                        Http.item("outlined", "vast"),
                        outline.formatted(-101, -99, 70).replace(",60]", ",59]"))
                .ok();
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#60.003,-100,11");
        browser.findElement(By.id("shown")).sendKeys("outlined\t");

        Rig.await(
                "both are drawn",
                () -> browser.findElements(By.cssSelector(".shape")).size() == 2);
        rig.client.delete("outlined", "small");
        Rig.await(
                "one has gone",
                () -> browser.findElements(By.cssSelector(".shape")).size() == 1);
        browser.get("about:blank");
    }

    @Test
    void showsLostServersAndAStatusThatDoesNotCome() throws IOException {
        try (Rig own = new Rig(3, Map.of())) {
            browser.get(own.http.base());
            Rig.await("the status is shown", () -> text("#health").equals("3 of 3 servers up"));
            own.cluster.killNode("n3");
            Rig.await("the loss is announced", () -> text("#events").contains("downn3"));
            assertThat(text("#legend")).contains("missing a replica");
            Rig.await(
                    "the range at risk is a link",
                    () -> text("#problems button").startsWith("…"));
            assertThat(browser.executeScript("""
                    const {troubleOf} = await import('/map/trouble.js');
                    const of = (replicas, old_disks) => troubleOf({replicas, old_disks}, new Set('abc'));
                    return String([of([...'abc'], []), of([...'abx'], []), of([...'axy'], []), of([...'ax'], ['b'])]);
                    """)).isEqualTo(",risk,failing,failing");

            own.cluster.killNode("n2");
            Rig.await("the outage is shown", () -> text("#health").equals("control range down"));
            assertThat(browser.findElements(By.cssSelector("body.stale #health.bad")))
                    .isNotEmpty();
            assertThat(text("#legend")).isEqualTo("Any range may have stopped serving.");
            assertThat(browser.executeScript("return document.querySelectorAll('#nodes .bad').length"))
                    .isEqualTo(2L);

            browser.navigate().refresh();
            Rig.await("a new page shows the outage", () -> text("#health").equals("control range down"));
            Rig.await("it draws the ranges", () -> paintedTiles() > 0);
            assertThat(text("#nodes")).contains(own.cluster.names());
            assertThat(text("#totals")).as("figures that nobody knows").isEmpty();
        } finally {
            browser.get("about:blank");
            browser.manage().logs().get("browser");
        }
    }

    @Test
    void theRangesCardFollowsTheStatusAndLeavesWithThePointer() throws IOException {
        try (Rig own = new Rig(1, Map.of())) {
            browser.get(own.http.base());
            Rig.await("the status is shown", () -> text("#health").equals("1 of 1 server up"));
            new Actions(browser)
                    .moveToElement(browser.findElement(By.id("map")))
                    .perform();
            Rig.await("the card is shown", () -> text("#pointed").contains(" 0 items"));
            Rig.fill(own.client, "card", 7, 1, 2, "");
            Rig.await("it has the new items", () -> text("#pointed").contains(" 7 items"));
            new Actions(browser)
                    .moveToElement(browser.findElement(By.id("health")))
                    .perform();
            Rig.await("it has gone", () -> text("#pointed").isEmpty());
        } finally {
            browser.get("about:blank");
            browser.manage().logs().get("browser");
        }
    }

    @Test
    void aValueThatCannotBeReadIsNotShownAsEmpty(Rig rig) {
        rig.client.put("unread", "a", 25, 25, "there".getBytes(UTF_8));
        browser.get(rig.http.base() + "/map#25,25,12");
        browser.executeScript("""
                const real = fetch;
                window.fetch = (path, options) => path.includes('/reads') ? Promise.reject(new Error('no majority')) : real(path, options);""");
        browser.findElement(By.id("place")).sendKeys("25, 25\n");
        Rig.await("the failure is shown", () -> text("#results .value .bad").equals("not read: no majority"));
        browser.get("about:blank");
    }

    @Test
    void aHungGatewayDoesNotStayGreen(Rig rig) {
        browser.get(rig.http.base());
        Rig.await("the status is shown", () -> text("#health").equals("3 of 3 servers up"));
        browser.executeScript("window.fetch = () => new Promise(() => {})");
        Rig.await("the silence is shown", () -> text("body.stale #health.bad").equals("no answer"));
    }

    @Test
    void drawsALayerFromTilesAndItsFewItemsAsTheyMove(Rig rig) {
        Rig.fill(rig.client, "drawn", 3000, -55, -120, "");
        rig.client.put("drawn", MARKUP, -55, -179.99, new byte[0]);
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#-54.5,-119.5,6");
        browser.findElement(By.id("shown")).sendKeys("drawn\n");
        Rig.await("the layer is suggested", () -> text("#layers").contains("drawn: 3K"));
        Rig.await("the items are counted", () -> text("#in-view").startsWith("3K items in view"));
        Rig.await("the tiles are drawn", LiveMapTest::tilesShowItems);

        browser.executeScript("location.hash = '-55,179.99,11'");
        Rig.await("the watch is ready", () -> text("#in-view").equals("1 item in view, live"));
        WebElement dot = browser.findElement(By.cssSelector("path.item"));
        int before = dot.getRect().x;
        rig.client.put("drawn", MARKUP, -55, 179.9, new byte[0]);
        Rig.await("the item has moved west", () -> dot.getRect().x < before - 100);
        rig.client.delete("drawn", MARKUP);
        Rig.await("the item has left", () -> text("#in-view").equals("0 items in view, live"));
        assertThat(browser.findElements(By.cssSelector("path.item, img"))).isEmpty();
        browser.get("about:blank");
    }

    @Test
    void drawsALayerWhoseNameNoPathCanHold(Rig rig) {
        Rig.fill(rig.client, "..", 3000, -45, -100, "");
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#-44.5,-99.5,6");
        browser.findElement(By.id("shown")).sendKeys("..\n");
        Rig.await("the items are counted", () -> text("#in-view").startsWith("3K items in view"));
        Rig.await("the tiles are drawn", LiveMapTest::tilesShowItems);
        browser.get("about:blank");
    }

    @Test
    void whatIsNoLongerLiveIsNotShownAsCurrent(Rig rig) {
        rig.client.put("fading", "gone", 40, -40.01, new byte[0]);
        rig.client.put("fading", "kept", 40, -39.99, new byte[0]);
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#40,-40,12");
        // The watch waits for `begin`, and from `mute` on nothing more of the layer arrives.
        browser.executeScript("""
                const real = fetch, begun = new Promise(resolve => window.begin = resolve);
                window.fetch = async (path, options) => {
                  if (window.mute && path.includes('fading')) await new Promise(() => {});
                  if (!path.includes('v1/watch')) return real(path, options);
                  await begun;
                  return new Response((await real(path, options)).body.pipeThrough(
                    new TransformStream({transform: (part, out) => window.mute || out.enqueue(part)})));
                };""");
        browser.findElement(By.id("shown")).sendKeys("fading\n");
        Rig.await("the tiles are drawn", LiveMapTest::tilesShowItems);
        browser.executeScript("begin()");
        Rig.await("the watch is ready", () -> text("#in-view").equals("2 items in view, live"));
        rig.client.delete("fading", "gone");
        Rig.await("the item has left", () -> text("#in-view").equals("1 item in view, live"));

        browser.executeScript("window.mute = true");
        Rig.await("the silence is shown", () -> text("#in-view").equals("The gateway does not answer."));
        assertThat(browser.findElement(By.cssSelector("path.item")).getCssValue("filter"))
                .contains("grayscale");

        browser.executeScript("location.hash = '40.001,-40,12'");
        Rig.await(
                "the view has moved",
                () -> browser.findElements(By.cssSelector("path.item")).isEmpty());
        assertThat(tilesShowItems()).isFalse();
        browser.get("about:blank");
    }

    @Test
    void itemsFillTheRoomThatTheSearchCardGivesBack(Rig rig) {
        for (int i = -100; i <= 100; i++) {
            rig.client.put("column", "i" + i, 15 + i * 0.002, 100, new byte[0]);
        }
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#15,100,12");
        Dimension wide = browser.manage().window().getSize();
        try {
            browser.findElement(By.id("shown")).sendKeys("column\n");
            browser.findElement(By.id("place")).sendKeys("15, 100\n");
            Rig.await("the answer is shown", () -> text("#results").contains("column/i0"));
            browser.manage().window().setSize(new Dimension(600, 1000));
            Rig.await("the items fill the narrow map", LiveMapTest::liveItemsFillTheMap);
            browser.findElement(By.id("clear")).click();
            Rig.await("they fill the taller map", LiveMapTest::liveItemsFillTheMap);
        } finally {
            browser.manage().window().setSize(wide);
            browser.get("about:blank");
        }
    }

    /** Whether the items are live, and the highest and the lowest are each within a few pixels of the map's edge. */
    private static boolean liveItemsFillTheMap() {
        return text("#in-view").endsWith("live") && Boolean.TRUE.equals(browser.executeScript("""
                const map = document.getElementById('map').getBoundingClientRect();
                const ys = [...document.querySelectorAll('path.item')].map(dot => dot.getBoundingClientRect().y);
                return Math.abs(Math.min(...ys) - map.top) < 15 && Math.abs(Math.max(...ys) - map.bottom) < 15;"""));
    }

    @Test
    void anOldAnswerDoesNotStayWhileTheNextIsAwaited(Rig rig) {
        Rig.fill(rig.client, "awaited", 3000, 60, 60, "");
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#60.5,60.5,6");
        browser.findElement(By.id("shown")).sendKeys("awaited\n");
        WebElement place = browser.findElement(By.id("place"));
        place.sendKeys("60.5, 60.5\n");
        Rig.await("the answer is shown", () -> text("#results").contains("awaited/"));
        Rig.await("the items are counted", () -> text("#in-view").startsWith("3K items in view"));

        browser.executeScript("""
                const real = fetch;
                window.fetch = (path, options) => /near|grid/.test(path) ? new Promise(() => {}) : real(path, options);""");
        place.clear();
        place.sendKeys("-60, 0\n");
        assertThat(text("#summary")).isEqualTo("Searching…");
        assertThat(text("#results") + text("#asked") + text("#in-view")).isEmpty();
        browser.get("about:blank");
    }

    @Test
    void greyItemsAreNeverCalledLive() throws IOException {
        try (Rig own = new Rig(3, Map.of())) {
            own.client.put("outage", "a", 1, 2, new byte[0]);
            browser.get(own.http.base() + "/#1,2,12");
            browser.findElement(By.id("shown")).sendKeys("outage\n");
            Rig.await("the watch is ready", () -> text("#in-view").equals("1 item in view, live"));
            own.cluster.killNode("n2");
            own.cluster.killNode("n3");
            Rig.await("the outage is shown", () -> !text("body.stale #health").isEmpty());
            assertThat(text("#in-view")).doesNotContain("live");

            own.cluster.startNode("n2");
            own.cluster.startNode("n3");
            Rig.await("it is live again", () -> text("#in-view").equals("1 item in view, live"));
        } finally {
            browser.get("about:blank");
            browser.manage().logs().get("browser");
        }
    }

    @Test
    void itemsOnGroundThatDoesNotServeAreNotCalledLive(Rig rig) {
        rig.client.put("unserved", "a", -20, -20, new byte[0]);
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#-20,-20,12");
        browser.findElement(By.id("shown")).sendKeys("unserved\n");
        Rig.await("the watch is ready", () -> text("#in-view").equals("1 item in view, live"));
        browser.executeScript("""
                const real = fetch;
                window.fetch = async (path, options) => {
                  if (!path.includes('status')) return real(path, options);
                  const status = await (await real(path, options)).json();
                  status.ranges.forEach(range => range.failing = range.kind === 'ground');
                  return Response.json(status);
                };""");
        Rig.await("the failing ground is shown", () -> text("#legend").contains("not serving"));
        assertThat(text("body.stale-items #in-view")).isEqualTo("1 item in view, perhaps out of date");
        browser.get("about:blank");
    }

    private static boolean tilesShowItems() {
        return Boolean.TRUE.equals(browser.executeScript("""
                return [...document.querySelectorAll('.items canvas')]
                  .some(tile => tile.getContext('2d').getImageData(0, 0, 512, 512).data.some(Boolean));"""));
    }

    @Test
    void oddNamesAndTheTimeOfASearchAreShown(Rig rig) {
        rig.client.put("dots", "..", 45, -45, "above".getBytes(UTF_8));
        browser.get("about:blank");
        browser.get(rig.http.base() + "/#45,-45,12,東京 Dépôt, A+B & 5%");
        Rig.await("the label is shown", () -> text(".leaflet-tooltip b").equals("東京 Dépôt, A+B & 5%"));
        browser.findElement(By.id("place")).sendKeys("45, -45\n");
        Rig.await("the value is shown", () -> text("#results .value").equals("above"));
        assertThat(text("#summary")).containsPattern("at \\d\\d:\\d\\d:\\d\\d");
        browser.get("about:blank");
    }

    @Test
    void aSearchCanBeTypedAndCleared(Rig rig) {
        rig.client.put("typed", "east", 10, -179.999, new byte[0]);
        browser.get(rig.http.base() + "/map#0,0,7");
        browser.findElement(By.id("place")).sendKeys("10, 179.999\n");
        Rig.await("the answer is shown", () -> text("#results").contains("typed/east"));
        browser.findElement(By.id("clear")).click();
        assertThat(text("#results")).isEmpty();
    }

    @Test
    void aTypedPlaceIsUnderstoodWholeOrRefused(Rig rig) {
        rig.client.put("sides", "santiago", -33.45, -70.67, new byte[0]);
        browser.get(rig.http.base() + "/map#0,0,7");
        var place = browser.findElement(By.id("place"));
        place.sendKeys("33.45S 70.67° w\n");
        Rig.await("the answer is shown", () -> text("#results").contains("sides/santiago"));
        for (String unclear : List.of("-33.45S, 70.67W", "70.67W, 33.45S", "33°27'S 70°40'W", "33.45x, 70.67")) {
            browser.executeScript("arguments[0].setCustomValidity('')", place);
            place.clear();
            place.sendKeys(unclear + "\n");
            assertThat(place.getDomProperty("validationMessage")).as(unclear).contains("latitude");
        }
    }

    @Test
    void onlyTheStartOfALongValueIsFetched(Rig rig) {
        rig.client.put("long", "a", 20, 20, ("x" + "🚲".repeat(100_000)).getBytes(UTF_8));
        assertThat(rig.http
                        .get(Http.item("long", "a") + "?preview=true")
                        .ok()
                        .get("value")
                        .asString())
                .isEqualTo("x" + "🚲".repeat(63));
        browser.get(rig.http.base() + "/map#20,20,12");
        browser.findElement(By.id("place")).sendKeys("20, 20\n");
        Rig.await("the value is shown", () -> text("#results .value").equals("x" + "🚲".repeat(59)));
        assertThat((Long) browser.executeScript("""
                return performance.getEntriesByType('resource').find(each => each.name.includes('/reads')).decodedBodySize""")).isBetween(1L, 2000L);
    }

    @Test
    void thePagesCurveIsTheServers(Rig rig) {
        SplittableRandom random = new SplittableRandom(1);
        List<List<Object>> points = Stream.generate(() -> {
                    double lat = random.nextDouble(-90, 90);
                    double lon = random.nextDouble(-180, 180);
                    return List.<Object>of(lat, lon, new Key(Geo.cell(lat, lon), 7).toString());
                })
                .limit(2000)
                .toList();
        browser.get(rig.http.base() + "/map");
        assertThat(browser.executeScript("""
                const {positionOf, positionOfKey} = await import('/map/curve.js');
                return arguments[0].filter(([lat, lng, key]) => positionOf({lat, lng}) === positionOfKey(key)).length;
                """, points)).isEqualTo(2000L);
    }

    @Test
    void anotherSitesPageCanNeitherReadNorWrite(Rig rig) throws IOException {
        HttpServer site = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        site.createContext("/", HttpHandlers.of(200, Headers.of("Content-Type", "text/html"), "<p>Another site"));
        site.start();
        try {
            browser.get("http://localhost:" + site.getAddress().getPort());
            Object outcomes = browser.executeScript("""
                    const [http, resp] = arguments;
                    const item = {layer: 'forged', id: 'a', lat: 1, lon: 2};
                    const tries = await Promise.allSettled([
                      fetch(http + '/v1/status'),
                      fetch(http + '/v1/layers/forged/items/a', {method: 'PUT', body: JSON.stringify(item)}),
                      fetch(http + '/v1/batch', {method: 'POST', mode: 'no-cors', body: JSON.stringify({writes: [item]})}),
                      fetch(resp, {method: 'POST', mode: 'no-cors', body: '\\r\\nGEOADD forged 1 2 a\\r\\nQUIT\\r\\n'})]);
                    return tries.map(each => each.value?.type ?? 'failed');
                    """, rig.http.base(), "http://127.0.0.1:" + rig.respPort());
            assertThat(outcomes).isEqualTo(List.of("failed", "failed", "opaque", "failed"));
            assertThat(rig.client.get("forged", "a")).isEmpty();
        } finally {
            site.stop(0);
            // Empties the log of these refusals.
            browser.manage().logs().get("browser");
        }
    }

    @Test
    void theManualsSnippetDrawsEveryItemInMapLibreOnANamedSite(Rig rig) throws IOException {
        Path library = Path.of("src/test/node/node_modules/maplibre-gl/dist").toAbsolutePath();
        assumeTrue(Files.exists(library), "run npm ci in launch/src/test/node first");
        HttpServer site = SimpleFileServer.createFileServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), library, SimpleFileServer.OutputLevel.NONE);
        // The file server knows no type for .mjs.
        for (String name : List.of("maplibre-gl.mjs", "maplibre-gl-shared.mjs", "maplibre-gl-worker.mjs")) {
            String script = Files.readString(library.resolve(name));
            site.createContext("/" + name, HttpHandlers.of(200, Headers.of("Content-Type", "text/javascript"), script));
        }
        site.start();
        String origin = "http://localhost:" + site.getAddress().getPort();
        GatewayConfig config = new GatewayConfig(rig.cluster.addresses(), "127.0.0.1:0", null, 1, Security.none());
        try (Gateway gateway = Gateway.start(config.withCorsOrigins(List.of(origin)))) {
            Rig.fill(rig.client, "maplibre", 3000, 10, -151, "");
            String snippet = Files.readString(Path.of("../docs/tiles.md"))
                    .replaceFirst("(?s).*```js\n(.*?)```.*", "$1")
                    .replace("http://localhost:7400", new Http(gateway).base())
                    .replace("bikes", "maplibre");

            browser.get(origin);
            assertThat(drawnInMapLibre(snippet, 4)).isEqualTo("3000 in cells, 0 items, 0 ids");
            assertThat(drawnInMapLibre(snippet, 10)).isEqualTo("0 in cells, 3000 items, 3000 ids");
            browser.get(origin.replace("localhost", "127.0.0.1"));
            assertThat(drawnInMapLibre(snippet, 4)).contains("Failed to fetch");
        } finally {
            site.stop(0);
            browser.get("about:blank");
            browser.manage().logs().get("browser");
        }
    }

    /** What the map has rendered once it is idle, or its first error. */
    private static String drawnInMapLibre(String snippet, int zoom) {
        return (String) browser.executeScript("""
                const [snippet, zoom] = arguments;
                const {Map} = await import('/maplibre-gl.mjs');
                document.body.innerHTML = '<div id=map style="width: 1600px; height: 1600px"></div>';
                const map = new Map({container: 'map', center: [-150.5, 10.5], zoom, style: {version: 8, sources: {}, layers: []}});
                await map.once('idle');
                new Function('map', snippet)(map);
                const {error} = await Promise.race([map.once('idle'), map.once('error')]);
                const points = map.queryRenderedFeatures().map(point => point.properties);
                map.remove();
                const ids = points.flatMap(point => point.id ?? []);
                const counted = points.reduce((sum, point) => sum + (point.count ?? 0), 0);
                return error?.message ?? `${counted} in cells, ${ids.length} items, ${new Set(ids).size} ids`;
                """, snippet, zoom);
    }

    private static long paintedTiles() {
        return (Long) browser.executeScript("""
                return [...document.querySelectorAll('canvas')]
                  .filter(tile => tile.getContext('2d').getImageData(0, 0, 256, 256).data.some(Boolean)).length;""");
    }
}
