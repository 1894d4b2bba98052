package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.testkit.KnownIssue;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;

/** Which shapes the map draws, and where. */
@ExtendWith(Rig.Shared.class)
class MapShapesTest extends InBrowser {
    @AfterEach
    void leave() {
        browser.get("about:blank");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[[[177,-17],[180,-20],[-177,-17],[180,-14],[177,-17]]]",
                "[[[-10,35],[40,35],[40,70],[-10,70],[-10,35]],[[10,50],[30,50],[30,60],[10,60],[10,50]]]",
                "[[[0,60],[120,60],[-120,60],[0,60]],[[45,82],[135,82],[-135,82],[-45,82],[45,82]]]",
                "[[[0,-50],[120,-60],[-120,-40],[0,-50]]]",
                "[[[-180,10],[180,10],[180,40],[-180,40],[-180,10]]]",
                "[[[-180,-60],[0,-70],[180,-60],[180,-90],[-180,-90],[-180,-60]]]",
                "[[[-180,-90],[180,-90],[180,90],[-180,90],[-180,-90]],[[150,0],[170,0],[170,30],[150,0]]]",
                "[[[170,40],[-170,40],[0,90],[170,40]]]"
            })
    void theGroundThatIsDrawnIsThatWhichTheServersFind(String rings, Rig rig) {
        List<List<Position>> part = Stream.of(Http.JSON.readValue(rings, double[][][].class))
                .map(ring -> Stream.of(ring)
                        .map(vertex -> new Position(vertex[1], vertex[0]))
                        .toList())
                .toList();
        Polygon polygon = new Polygon(List.of(part));
        SplittableRandom random = new SplittableRandom(1);
        List<List<Object>> points = Stream.generate(() -> {
                    double lat = random.nextDouble(-85, 85);
                    double lon = random.nextDouble(-180, 180);
                    return List.<Object>of(lat, lon, polygon.contains(lat, lon));
                })
                .limit(5000)
                .toList();
        browser.get(rig.http.base() + "/map");

        assertThat(browser.executeScript("""
                const {ringsOf} = await import('/map/rings.js');
                const geometry = {type: 'Polygon', coordinates: JSON.parse(arguments[0])};
                const views = [-150, -90, -30, 30, 90, 150].map(middle => ringsOf(geometry, middle));
                const isIn = (ring, lat, lon) => ring.reduce((inside, [y1, x1], at) => {
                  const [y2, x2] = ring[(at + 1) % ring.length];
                  return inside !== (x1 > lon !== x2 > lon && lat < y1 + (y2 - y1) * (lon - x1) / (x2 - x1));
                }, false);
                const isDrawn = (lat, lon) => views[Math.floor((lon + 180) / 60)].filter(ring => isIn(ring, lat, lon)).length % 2 === 1;
                return arguments[1].filter(([lat, lon, inside]) => isDrawn(lat, lon) !== inside).length;
                """, rings, points))
                .as("points drawn wrongly")
                .isEqualTo(0L);
    }

    @Test
    void aZoneWhoseBorderIsInViewIsDrawn(Rig rig) {
        putBox(rig, "border", "zone", 50, 10, 54, 16);
        show(rig, "border", "52.5,16.03,11");

        Rig.await("it is drawn", () -> shapes() == 1);
    }

    @Test
    void aShapeAmongManyPointsIsDrawn(Rig rig) {
        Rig.fill(rig.client, "among", 200, 20, 30, "");
        putBox(rig, "among", "zone", 20.1, 30.1, 20.11, 30.11);
        show(rig, "among", "20,30,7");

        Rig.await("it is drawn", () -> shapes() == 1);
    }

    /** The outlines of one view are drawn together, so the small one shows when that is done. */
    @Test
    void aStripThatCrossesTheViewIsDrawn(Rig rig) {
        putBox(rig, "strips", "strip", 0.05, 39, 0.051, 49);
        putBox(rig, "strips", "small", -0.01, 39.99, 0.01, 40.01);
        show(rig, "strips", "0,40,11");
        Rig.await("the small one is drawn", () -> shapes() > 0);

        KnownIssue.shows(
                "shapes drawn", () -> assertThat(shapes()).as("shapes drawn").isEqualTo(2));
    }

    private static void putBox(Rig rig, String layer, String id, double south, double west, double north, double east) {
        String box =
                "{'geometry':{'type':'Polygon','coordinates':[[[%2$s,%1$s],[%4$s,%1$s],[%4$s,%3$s],[%2$s,%3$s],[%2$s,%1$s]]]}}"
                        .formatted(south, west, north, east);
        rig.http.send("PUT", Http.item(layer, id), box).ok();
    }

    private static void show(Rig rig, String layer, String view) {
        browser.get(rig.http.base() + "/#" + view);
        browser.findElement(By.id("shown")).sendKeys(layer + "\t");
    }

    private static int shapes() {
        return browser.findElements(By.cssSelector(".shape")).size();
    }
}
