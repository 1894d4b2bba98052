package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The everyday commands, against one real server. Each test keeps to a layer of its own. */
class CommandsTest {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.create(dir.resolve("cluster"), 1, 0, Map.of(), true);
        cluster.start();
    }

    @AfterAll
    static void stop() {
        cluster.kill();
    }

    private static Run in(String layer, Object... args) {
        return meander(Stream.concat(Stream.of(args), Stream.of("--layer", layer, "--cluster", cluster.dir()))
                .toArray());
    }

    @Test
    void twoRidersOneBike() {
        String version = in("bikes", "put", "@b1", -33.5, -70.25, "free", "--if-absent", "--json")
                .ok()
                .json()
                .get("version")
                .asString();
        in("bikes", "put", "@b1", 0, 0, "--if-absent").exits(Exit.CONFLICT, "exists");
        in("bikes", "put", "@b1", -33.5, -70.25, "ann", "--if-version", version).ok();
        Run late = in("bikes", "put", "@b1", -33.5, -70.25, "bob", "--if-version", version, "--json");
        assertThat(late.exits(Exit.CONFLICT, "").json().at("/error/code").asString())
                .isEqualTo("conflict");
        assertThat(late.json().at("/item/value").asString()).isEqualTo("ann");
        assertThat(in("bikes", "get", "@b1", "--raw").ok().out()).isEqualTo("ann");
        assertThat(in("bikes", "delete", "@b1", "--json").ok().out()).isEqualTo("{\"deleted\":true}\n");
        in("bikes", "get", "@b1").exits(Exit.NOT_FOUND, "no item bikes/@b1");
    }

    @Test
    void itemsComeByAFieldOrAlongARoute() throws IOException {
        in("rated", "put", "a", 0, 30.001, "-f", "rating=3").ok();
        in("rated", "put", "b", 0, 30.002, "-f", "rating=5").ok();
        in("rated", "near", 0, 30, "1km", "--order", "rating", "--sort").exits(Exit.INVALID, "not both");
        assertThat(in("rated", "near", 0, 30, "1km", "--order", "-rating", "-n", 1)
                        .ok()
                        .out())
                .startsWith("rated\tb\t")
                .hasLineCount(1);
        Path route = Files.writeString(
                dir.resolve("route"), "{\"type\":\"LineString\",\"coordinates\":[[30.003,0],[30,0]]}");
        assertThat(in("rated", "along", route, "5m").ok().out())
                .containsSubsequence("\tb\t", "111.2 m along", "\ta\t", "222.4 m along");
    }

    @Test
    void shapesArePutLookedUpExportedAndRequired() throws IOException {
        Path outline = Files.writeString(
                dir.resolve("outline"), "{\"type\":\"Polygon\",\"coordinates\":[[[2,48],[3,48],[3,49],[2,48]]]}");
        in("zones", "put", "z", "--geometry", outline, "-f", "n=1").ok();
        in("kiosks", "put", "s", "1.5", "2.5").ok();
        in("kiosks", "patch", "s", "--geometry", outline).ok();
        assertThat(in("kiosks", "get", "s", "--json").ok().out()).contains("\"lat\":1.5");
        assertThat(in("zones", "containing", 48.1, 2.9).ok().out()).isEqualTo("zones\tz\t\t{\"n\":1}\n");
        in("parked", "put", "b", 48.1, 2.9, "--outside", "zones").exits(Exit.CONFLICT, "such as z");

        Path table = dir.resolve("shapes.csv");
        meander("export", table, "--cluster", cluster.dir()).ok();
        assertThat(Files.readString(table)).contains("ttl_s,geometry\n", "POLYGON ((2.0 48.0,");
        in("zones", "patch", "z", "--remove-geometry").ok();
        in("parked", "put", "b", 48.1, 2.9, "--outside", "zones").ok();
    }

    @Test
    void aRepeatWithTheSameKeyChangesNothingAndSaysSo() {
        Object[] put = {"put", "a", 1, 2, "first", "--key", "k-put"};
        Object[] patch = {"patch", "a", "--add", "slots=1", "--key", "k-patch", "--json"};
        Object[] delete = {"delete", "a", "--key", "k-delete"};
        assertThat(in("keyed", put).ok().out()).doesNotContain("replayed");
        String version = in("keyed", patch).ok().json().get("version").asString();
        assertThat(in("keyed", delete).ok().out()).doesNotContain("replayed");
        in("keyed", "put", "a", 3, 4, "later").ok();

        assertThat(in("keyed", put).ok().out()).contains("replayed");
        assertThat(in("keyed", delete).ok().out()).contains("replayed");
        var again = in("keyed", patch).ok().json();
        assertThat(again.get("replayed").asBoolean()).isTrue();
        assertThat(again.get("version").asString()).isEqualTo(version);
        assertThat(again.at("/fields/slots").asInt()).isOne();
        in("keyed", "put", "a", 1, 2, "other", "--key", "k-put").exits(Exit.INVALID, "key");
        assertThat(in("keyed", "get", "a", "--raw").ok().out()).isEqualTo("later");
    }

    @Test
    void aDropOnATerminalSaysHowManyItemsAndDeletesOnlyAfterAYes() {
        in("asked", "put", "a", 1, 2).ok();
        in("asked", "put", "b", 1, 2).ok();
        for (String no : List.of("", "\n", "no\n")) {
            Run.typing(no, "drop", "asked", "--cluster", cluster.dir())
                    .exits(Exit.FAILED, "Delete all 2 items of asked");
        }
        assertThat(Run.typing("y\n", "drop", "asked", "--cluster", cluster.dir())
                        .ok()
                        .out())
                .contains("Deleted 2");
        Run.typing("", "drop", "asked", "--yes", "--cluster", cluster.dir()).ok();
    }

    @Test
    void changesGoOnFromTheirCursorFile() {
        Path cursor = dir.resolve("cursor");
        in("followed", "put", "a", 1, 2, "first").ok();
        assertThat(in("followed", "changes", "--snapshot", "--cursor-file", cursor)
                        .ok()
                        .out())
                .matches("put\tfollowed\ta\t\\d+\t1.0\t2.0\tfirst\n");

        in("followed", "put", "b", -50, 2).ok();
        in("followed", "delete", "a").ok();
        Run next = in("followed", "changes", "--snapshot", "--cursor-file", cursor, "--circle", 1, 2, "1km", "--json");
        assertThat(next.ok().out())
                .startsWith("{\"op\":\"delete\",\"time\":")
                .contains(",\"layer\":\"followed\",\"id\":\"a\"")
                .hasLineCount(1);
        in("followed", "changes", "--cursor-file", cursor).exits(Exit.INVALID, "another area");
    }

    @Test
    void watchesAndFencesGoOnFromTheirCursorFiles() throws IOException {
        Path fences = Files.writeString(dir.resolve("fences"), """
                {"type": "FeatureCollection", "features": [
                  {"id": "dock", "geometry": {"type": "Point", "coordinates": [2, 1]}, "properties": {"radius_m": 9}}]}""");
        Path watched = dir.resolve("watched");
        Path fenced = dir.resolve("fenced");
        in("seen", "put", "a", 1, 2, "first").ok();
        assertThat(in("seen", "watch", "--circle", 1, 2, "1km", "-n", 0, "--cursor-file", watched)
                        .ok()
                        .out())
                .matches("enter\tseen\ta\t\\d+\t1.0\t2.0\tfirst\nready\n");
        assertThat(in("seen", "fences", fences, "-n", 0, "--cursor-file", fenced, "--json")
                        .ok()
                        .json()
                        .get("event")
                        .asString())
                .isEqualTo("ready");

        in("seen", "put", "a", -50, 2).ok();
        assertThat(in("seen", "watch", "--circle", 1, 2, "1km", "-n", 1, "--cursor-file", watched)
                        .ok()
                        .out())
                .matches("leave\tseen\ta\t\\d+\tput\n");
        assertThat(in("seen", "fences", fences, "-n", 1, "--cursor-file", fenced, "--json")
                        .ok()
                        .out())
                .contains("\"fence\":\"dock\",\"event\":\"leave\"");
        in("seen", "watch").exits(Exit.INVALID, "--circle");
    }

    @Test
    void fieldsKeepTheirDigitsAndTypesThroughExportAndImport() {
        String fields = "\"fields\":{\"n\":-9007199254740993,\"t\":\"12345\"}";
        in("owned", "put", "a", 1, 2, "-f", "n=-9007199254740993", "-f", "t=\"12345\"")
                .ok();
        in("owned", "put", "a", 1, 2, "-f", "n=18446744073709551615").exits(Exit.INVALID, "exactly");
        in("owned", "delete", "a", "--where", "n=-9007199254740992").exits(Exit.CONFLICT, "condition");
        for (String format : new String[] {"csv", "jsonl", "geojson"}) {
            byte[] file = in("owned", "export", "--format", format).ok().out().getBytes(UTF_8);
            in("owned", "delete", "a", "--where", "t=12345").ok();
            Run.withInput(file, "import", "-", "--format", format, "--cluster", cluster.dir())
                    .ok();
            assertThat(in("owned", "get", "a", "--json").ok().out()).contains(fields);
        }
    }

    @Test
    @Timeout(120)
    void theStatusGivesSpaceByServerAndByLayer() {
        in("bulky", "put", "a", 1, 2, "v".repeat(500_000)).ok();
        String out;
        do {
            out = meander("status", "--space", "--cluster", cluster.dir()).ok().out();
        } while (!out.contains("bulky"));
        assertThat(out).containsPattern("\nn1( +[\\d,.]+){7}\n").containsPattern("\nbulky +0\\.[5-9] ");
    }

    @Test
    void searchesCrossTheAntimeridian() {
        in("buoys", "put", "east", -17, 179.99, "a\033[2J\nb").ok();
        in("buoys", "put", "west", -17, -179.995).ok();
        in("buoys", "put", "far", -17, 170).ok();
        JsonNode near = in("buoys", "near", -17, 180, "2km", "--sort", "--explain", "--json")
                .ok()
                .json();
        assertThat(near.get("items").findValuesAsString("id")).containsExactly("west", "east");
        assertThat(near.at("/explain/servers").toString()).isEqualTo("[\"n1\"]");
        assertThat(in("buoys", "near", -17, 179.99, 0).ok().out())
                .isEqualTo("buoys\teast\t-17.0\t179.99\t0.0 m\ta\\x1b[2J\\nb\n");
        assertThat(in("buoys", "box", -18, 175, -16, -175, "--count").ok().out())
                .isEqualTo("2\n");
        JsonNode feature = in("buoys", "near", -17, 171, "900mi", "--limit", 1, "--no-values", "--geojson")
                .ok()
                .json()
                .at("/features/0");
        assertThat(feature.at("/geometry/coordinates/0").asDouble()).isEqualTo(170);
        assertThat(feature.get("properties").has("value")).isFalse();
    }

    @Test
    void anImportReportsBadRowsAndKeepsTheLastOfAnId() {
        byte[] file = "Shops\nID;Lng;Latitude;value\na;1,5;2;old\nb;x;2;\na;3,5;4;new\n".getBytes(UTF_8);
        for (int time = 0; time < 2; time++) {
            JsonNode result = Run.withInput(file, "import", "-", "-l", "shops", "--json", "--cluster", cluster.dir())
                    .exits(Exit.BAD_ROWS, "line 4: the longitude \"x\"")
                    .json();
            assertThat(result.get("imported").asInt()).isEqualTo(1);
            assertThat(result.get("repeated_rows").asInt()).isEqualTo(1);
            assertThat(result.get("bad_rows").asInt()).isEqualTo(1);
            assertThat(in("shops", "export").ok().out()).isEqualTo("layer,id,lat,lon,value\nshops,a,4.0,3.5,new\n");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.csv", "a.tsv.gz", "a.geojson", "a.jsonl"})
    void aBackupRestoresEveryByte(String name) {
        Path backup = dir.resolve(name);
        Run.withInput(
                        new byte[] {0, -1, '\r'},
                        "put",
                        "=1",
                        90,
                        180,
                        "--value-file",
                        "-",
                        "-l",
                        name,
                        "--cluster",
                        cluster.dir())
                .ok();
        in(name, "export", backup).ok();
        in(name, "delete", "=1").ok();
        meander("import", backup, "--cluster", cluster.dir()).ok();
        assertThat(in(name, "get", "=1", "--json")
                        .ok()
                        .json()
                        .get("value_base64")
                        .asString())
                .isEqualTo("AP8N");
    }

    @Test
    void anExportKeepsTheModeOfTheFileThatItReplaces(@TempDir Path folder) throws IOException {
        Path backup = Files.writeString(folder.resolve("backup.csv"), "the last one");
        Files.setPosixFilePermissions(backup, PosixFilePermissions.fromString("rw-r-----"));
        in("none", "export", Files.createSymbolicLink(folder.resolve("latest.csv"), backup))
                .ok();
        assertThat(backup).hasContent("layer,id,lat,lon,value");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void aFailedExportLeavesTheLastBackupAlone(@TempDir Path folder) throws IOException {
        Path backup = Files.writeString(folder.resolve("backup.csv"), "the last one");
        meander("export", backup, "--join", cluster.resp(), "--timeout", 0.5).exits(Exit.UNAVAILABLE, "");
        assertThat(backup).hasContent("the last one");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "put a 90.1 0|latitude",
                "put a 0 181|longitude",
                "put a 0 NaN|(LON): 'NaN' is not a decimal number",
                "put a north 0|LAT",
                "put a 0 0 --if-absent --if-version 1|only one of",
                "near 0 0 -1|radius",
                "near 0 0 far|radius",
                "near 0 0 1 --limit 0|limit",
                "box 10 0 -10 1|south"
            })
    void badInputNamesItsCause(String command, String cause) {
        assertThat(in("bad", (Object[]) command.split(" ", -1))
                        .exits(Exit.INVALID, cause)
                        .out())
                .isEmpty();
    }

    @Test
    void mistakesAboutTheClusterSayWhatToDo() {
        meander("status").exits(Exit.INVALID, "--cluster DIR");
        meander("status", "--cluster", dir).exits(Exit.FAILED, "cluster start");
        meander("cluster", "start-node", "n9", "--dir", cluster.dir()).exits(Exit.FAILED, "[n1]");
        Path other = dir.resolve("other");
        meander("cluster", "start", "--dir", other, "--set", "range.max=1").exits(Exit.INVALID, "range.max-items");
        meander(
                        "cluster",
                        "start",
                        "--dir",
                        other,
                        "--port",
                        URI.create(cluster.http()).getPort())
                .exits(Exit.FAILED, "--port");
        assertThat(LocalCluster.exists(other)).isFalse();
    }

    @Test
    void aServerServesMetricsAndHealth() throws IOException {
        String base = "http://" + cluster.metricsAddress("n1");
        for (String path : List.of("/healthz", "/readyz")) {
            assertThat(URI.create(base + path).toURL().openStream()).hasContent("ok\n");
        }
        assertThat(URI.create(base + "/metrics").toURL().openStream())
                .asString(UTF_8)
                .contains("\nmeander_server_ready 1.0\n")
                .containsPattern("\nmeander_server_memory_needed_bytes [1-9]");
    }
}
