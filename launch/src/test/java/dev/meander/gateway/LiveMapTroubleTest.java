package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.JsonNode;

/** What the map tells an operator who looks for a fault. */
@ExtendWith(Rig.Shared.class)
class LiveMapTroubleTest extends InBrowser {
    @AfterEach
    void leave() {
        browser.get("about:blank");
    }

    @Test
    void chartsTheCallsFromBeforeItWasOpenedAndNamesWhoIsRefused(Rig rig) {
        rig.http.send("PUT", Http.item("charted", "a".repeat(600)), "{'lat':1,'lon':2}");
        Rig.await("both have counted calls", () -> {
            rig.http.get("/v1/near?lat=1&lon=2&radius_m=5").ok();
            JsonNode activity = rig.http.get("/v1/activity").ok();
            return Stream.of("gateway", "servers")
                    .allMatch(source -> activity.path(source)
                            .path("steps")
                            .valueStream()
                            .anyMatch(step -> step.get("p99_ms").asDouble() > 0));
        });

        browser.get(rig.http.base());

        Rig.await("the charts are shown", () -> text("#charts").contains("All servers"));
        assertThat(browser.executeScript("""
                return [...document.querySelectorAll('#charts :is(.calls_per_s, .p99_ms) path')]
                  .filter(path => path.getBBox().height > 0).length;""")).isEqualTo(4L);
        assertThat(text("#refused")).contains("127.0.0.1 1 × too_large at this gateway");
    }

    @Test
    void namesAServerThatStandsStillThoughNeverForLongEnoughToBeDown() throws Exception {
        try (Rig own = new Rig(4, Map.of())) {
            browser.get(own.http.base());
            Rig.await("all is well", LiveMapTroubleTest::isGreen);
            String name = own.client.status().getNodesList().getLast().getName();
            int freezes = 0;
            while (!(text("#warnings") + text("#problems")).contains(name)) {
                assertThat(++freezes).as("freezes before it is named").isLessThan(5);
                own.signal(name, "STOP");
                Thread.sleep(2000);
                own.signal(name, "CONT");
                Thread.sleep(200);
            }
            assertThat(isGreen()).isFalse();
            Rig.await("it is among the slowest", () -> text("#slowest").contains(name + "stalls"));
            Rig.await("all is well again", LiveMapTroubleTest::isGreen);
        }
    }

    @Test
    void warnsOfOneBusyItemAndGoesToIt() throws IOException {
        try (Rig own = new Rig(1, Map.of("range.hot-writes", "20"))) {
            browser.get(own.http.base());
            List<Write> writes = Collections.nCopies(20, Write.put("busy", "one", 52.52, 13.4, new byte[0]));
            Rig.await("both kinds are warned of", () -> {
                own.client.batch(writes);
                return text("#warnings").matches(".*ground range .* too few items to split.*home range .*");
            });
            assertThat(isGreen()).isFalse();
            assertThat(text("#busiest")).contains("home …");

            browser.findElement(By.cssSelector("#busiest button")).click();

            Rig.await("the item is in the middle", () -> browser.getCurrentUrl().contains("#52.52000,13.40000,"));
        }
    }

    @Test
    void blamesThePartThatHasFailed(Rig rig) {
        browser.get(rig.http.base());
        Map.of(
                        "new Response('<h1>Bad Gateway</h1>', {status: 502})",
                        "Something in front of the gateway, such as a proxy, answers with HTTP 502.",
                        "Promise.reject(new TypeError('Failed to fetch'))",
                        "The gateway cannot be reached.",
                        "path === 'healthz' ? new Response('') : Promise.reject(new DOMException('', 'TimeoutError'))",
                        "The gateway runs, but the servers do not answer it.",
                        "Promise.reject(new DOMException('', 'TimeoutError'))",
                        "The gateway does not answer.")
                .forEach((answer, message) -> {
                    browser.executeScript("window.fetch = async path => " + answer);
                    Rig.await(message, () -> text("#problems").equals(message));
                });
    }

    @Test
    void keepsTheLayerTheTokenAndThePinOverAReload(Rig rig) {
        rig.client.put("reloaded", "a", 5, 5, new byte[0]);
        browser.get(rig.http.base() + "/#5,5,12,Depot");
        browser.findElement(By.id("shown")).sendKeys("reloaded\n");
        browser.executeScript("token.value = 'secret'; token.dispatchEvent(new Event('input'))");

        browser.navigate().refresh();

        Rig.await("the layer is shown", () -> text("#in-view").equals("1 item in view, live"));
        assertThat(text(".leaflet-tooltip b")).isEqualTo("Depot");
        assertThat(browser.findElement(By.id("token")).getDomProperty("value")).isEqualTo("secret");
        assertThat(browser.getCurrentUrl()).doesNotContain("secret");
        browser.executeScript("sessionStorage.clear()");
    }

    @Test
    void showsAnItemWholeByKeyboardAndKeepsItsTooltipOffIt(Rig rig) {
        String id = "w".repeat(400);
        String value = MARKUP.repeat(9);
        rig.client.put("whole", id, 8, 8, value.getBytes(UTF_8));
        rig.http
                .send("PATCH", Http.item("whole", id), "{'fields':{'n':9007199254740993,'t':'" + MARKUP + "'}}")
                .ok();
        browser.get(rig.http.base() + "/#8,8,12");
        browser.findElement(By.id("place")).sendKeys("8, 8\n");
        Rig.await("it is found", () -> text("#results").contains(id));
        new Actions(browser).moveToElement(browser.findElement(By.id("map"))).perform();
        Rig.await("its tooltip is shown", () -> text(".leaflet-tooltip").contains("<img"));
        Rectangle tip = rectOf(".leaflet-tooltip");
        assertThat(tip.width).isLessThan(300);
        assertThat(tip.y + tip.height).isLessThan(rectOf("path.leaflet-interactive").y);

        browser.findElement(By.cssSelector("#results .name")).sendKeys(Keys.ENTER);

        Rig.await("it is shown", () -> text(".inspected pre").equals(value));
        assertThat(text(".inspected dl")).contains("n9007199254740993", MARKUP);
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
        browser.switchTo().activeElement().sendKeys(Keys.ESCAPE);
        assertThat(text(".inspected")).isEmpty();
        assertThat(browser.switchTo().activeElement().getText()).contains(id);
    }

    @Test
    void theSearchCardLeavesTheCircleInViewInANarrowWindow(Rig rig) {
        Dimension wide = browser.manage().window().getSize();
        try {
            browser.manage().window().setSize(new Dimension(820, 700));
            browser.get(rig.http.base() + "/#0,0,12");
            browser.findElement(By.id("place")).sendKeys("-7, 70\n");
            Rig.await("the answer is shown", () -> text("#summary").contains("within"));
            Rectangle card = rectOf("#search");
            assertThat(rectOf("#map").y).isGreaterThanOrEqualTo(card.y + card.height - 1);
        } finally {
            browser.manage().window().setSize(wide);
        }
    }

    /** The status is made up, from a real one. */
    @Test
    void followsFourHundredServersWithoutFetchingAllRangesEverySecond(Rig rig) {
        browser.get(rig.http.base());
        browser.executeScript("""
                const real = fetch, status = await (await real('v1/status')).json();
                const key = at => (BigInt(at) * (6n << 60n) / 20000n).toString(16);
                const nodes = Array.from({length: 400}, (_, at) =>
                  ({...status.nodes[0], name: at === 377 ? arguments[0] : `s${at}`, zone: `z${at % 3}`, slow: undefined}));
                const ranges = Array.from({length: 20000}, (_, at) => ({...status.ranges.find(range => range.kind === 'ground'),
                  id: at + 1, start: key(at), end: key(at + 1), replicas: [0, 1, 2].map(next => nodes[(at + next) % 400].name)}));
                Object.assign(window, {frozen: nodes[377], whole: 0});
                window.fetch = async (path, options) => !path.includes('status') ? real(path, options)
                  : Response.json({...status, problems: [], nodes, ranges: path.endsWith('false') ? [] : (whole++, ranges)});""", MARKUP);
        Rig.await("all are shown", () -> text("#totals").contains("20Kranges"));
        long began = System.nanoTime();

        browser.executeScript("Object.assign(frozen, {slow: 'silent', silent_s: 2})");

        Rig.await("it is named", () -> text("#warnings").startsWith(MARKUP + " has not reported for 2.0 s"));
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(5));
        assertThat(browser.executeScript("return whole")).isEqualTo(1L);
        assertThat(text("#nodes")).startsWith(MARKUP);
        assertThat(text("#health")).isEqualTo("400 of 400 up, " + MARKUP + " slow");
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    }

    private static boolean isGreen() {
        return text("#health:not(.bad, .warn)").endsWith("up");
    }

    private static Rectangle rectOf(String selector) {
        return browser.findElement(By.cssSelector(selector)).getRect();
    }
}
