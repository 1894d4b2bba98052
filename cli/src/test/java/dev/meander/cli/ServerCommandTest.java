package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.launch.Ports;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Servers started one by one, as on real machines. */
@Timeout(120)
class ServerCommandTest {
    /** A failure leaves the folders and logs, since a `get` once missed an item here and nothing was left to look at. */
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final List<String> jvmFlags = new ArrayList<>();
    private final List<Process> started = new ArrayList<>();

    @AfterEach
    void stop() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void aWipedFounderWithInitStillSetJoinsItsOldCluster() throws IOException, InterruptedException {
        meander("credentials", dir.resolve("keys")).ok();
        List<String> addresses = List.of(Ports.anyFree(), Ports.anyFree(), Ports.anyFree());
        String join = "--join=" + String.join(",", addresses);
        String keys = "--credentials=" + dir.resolve("keys") + "/";
        String[] founder = {"--listen=" + addresses.get(0), join, keys + "node", "--init"};
        Process a = server("a", founder);
        server("b", "--listen=" + addresses.get(1), join, keys + "node");
        server("c", "--listen=" + addresses.get(2), join, keys + "node");
        meander("status", "--wait=90", join, keys + "read").ok();
        meander("put", "x", 1, 2, "kept", join, keys + "write").ok();
        meander("put", "y", 1, 2, join, keys + "read").exits(Exit.UNAUTHORIZED, "");
        Path rows = Files.writeString(dir.resolve("rows.csv"), "id,lat,lon\ny,1,2\n");
        meander("import", rows, join, keys + "read").exits(Exit.UNAUTHORIZED, "");
        meander("recover", join, keys + "write").exits(Exit.UNAUTHORIZED, "admin");
        meander("recover", join).exits(Exit.UNAUTHORIZED, "credentials");
        assertThat(meander("recover", join, keys + "admin").ok().out()).contains("nothing to recover");
        meander("get", "x", join).exits(Exit.UNAUTHORIZED, "credentials");

        a.destroy();
        assertThat(a.waitFor()).isZero();
        MoreFiles.deleteRecursively(dir.resolve("a"), RecursiveDeleteOption.ALLOW_INSECURE);
        server("a", founder);
        while (!Files.exists(dir.resolve("a/joined"))) {
            Thread.sleep(100);
        }
        assertThat(dir.resolve("a.log")).content().contains("so this server joins it");
        assertThat(meander("get", "x", "--raw", "--join=" + addresses.get(0), keys + "read")
                        .ok()
                        .out())
                .isEqualTo("kept");
    }

    @Test
    void aServerWithAnotherClustersCredentialsIsNotReadyAndSaysWhy() throws IOException, InterruptedException {
        meander("credentials", dir.resolve("keys")).ok();
        meander("credentials", dir.resolve("other")).ok();
        List<String> addresses = List.of(Ports.anyFree(), Ports.anyFree(), Ports.anyFree());
        String join = "--join=" + String.join(",", addresses);
        String keys = "--credentials=" + dir.resolve("keys") + "/";
        String probes = Ports.anyFree();
        String listen = "--listen=" + addresses.get(2);
        server("a", "--listen=" + addresses.get(0), join, keys + "node", "--init");
        server("b", "--listen=" + addresses.get(1), join, keys + "node");
        Process c = server("c", listen, join, keys + "node");
        meander("status", "--wait=90", join, keys + "read").ok();
        c.destroy();
        c.waitFor();

        c = server("c", listen, join, "--metrics=" + probes, "--credentials=" + dir.resolve("other/node"));
        while (!Files.readString(dir.resolve("c.log")).contains("credentials do not match")) {
            Thread.sleep(100);
        }
        assertThat(readiness(probes)).startsWith("503 no other server accepts this one");
        c.destroy();
        c.waitFor();

        server("c", listen, join, "--metrics=" + probes, keys + "node");
        meander("status", "--wait=90", join, keys + "read").ok();
        while (!readiness(probes).startsWith("200")) {
            Thread.sleep(100);
        }
    }

    @Test
    void aServerThatCannotRunSaysWhyAndEnds() throws IOException, InterruptedException {
        assertEnds(server("open", "--init", "--listen=0.0.0.0:0"), "open", "--credentials");
        assertEnds(server("alone", "--listen=" + Ports.anyFree()), "alone", "--init");
        server("twice", "--init", "--listen=" + Ports.anyFree());
        while (!Files.exists(dir.resolve("twice/joined"))) {
            Thread.sleep(100);
        }
        assertEnds(server("twice", "--init", "--listen=" + Ports.anyFree()), "twice", "in use");
    }

    @Test
    void aFolderThatCannotSayWhetherItHasJoinedFoundsNoCluster() throws IOException, InterruptedException {
        Path joined = Files.createDirectories(dir.resolve("unsure")).resolve("joined");
        Files.createSymbolicLink(joined, joined);

        assertEnds(server("unsure", "--init", "--listen=" + Ports.anyFree()), "unsure", "symbolic link");
    }

    @Test
    void aNameThatDoesNotResolveYetIsWorthARestart() throws IOException, InterruptedException {
        jvmFlags.add("-Djdk.net.hosts.file=" + Files.createFile(dir.resolve("hosts")));
        Process server = server("early", "--init", "--listen=early.invalid:7402");
        assertEnds(server, "early", "unknown host");
        assertThat(server.exitValue()).isEqualTo(Exit.FAILED);
    }

    @Test
    void aFailureThatSaysNothingAgainstTheDataHaltsTheServerAndKeepsIt() throws IOException, InterruptedException {
        String address = Ports.anyFree();
        String join = "--join=" + address;
        String[] options = {"--listen=" + address, "--init", "--set=replicas.min=1"};
        Process server = server("a", options);
        meander("status", "--wait=90", join).ok();
        meander("put", "x", 1, 2, "kept", join).ok();

        // The next run cannot be opened, as when the process is out of file descriptors.
        Path runs = dir.resolve("a/data/runs");
        Path away = Files.move(runs, dir.resolve("away"));
        meander("put", "y", 1, 2, "--timeout=2", join);
        while (server.isAlive() && Files.notExists(dir.resolve("a/set-aside-1"))) {
            Thread.sleep(100);
        }
        assertThat(dir.resolve("a/set-aside-1")).doesNotExist();
        assertThat(server.exitValue()).isOne();

        Files.move(away, runs);
        server("a", options);
        meander("status", "--wait=90", join).ok();
        assertThat(meander("get", "x", "--raw", join).ok().out()).isEqualTo("kept");
    }

    private void assertEnds(Process server, String name, String saying) throws InterruptedException {
        assertThat(server.waitFor(60, TimeUnit.SECONDS)).isTrue();
        assertThat(server.exitValue()).isNotZero();
        assertThat(dir.resolve(name + ".log")).content().contains(saying).doesNotContain("\tat ");
    }

    /** To open a named pipe blocks until somebody opens its other end. */
    @Test
    void aServerWhoseDiskHangsExitsWithZeroAfterSigterm() throws IOException, InterruptedException {
        String address = Ports.anyFree();
        Process server = server("a", "--listen=" + address, "--init", "--set=replicas.min=1");
        meander("status", "--wait=90", "--join=" + address).ok();
        List<String> mkfifo = new ArrayList<>(List.of("mkfifo"));
        for (int run = 1; run < 200; run++) {
            mkfifo.add(dir.resolve("a/data/runs/" + run + ".run").toString());
        }
        new ProcessBuilder(mkfifo).redirectError(Redirect.DISCARD).start().waitFor();
        Run before = meander("status", "--json", "--join=" + address);
        String same = "--cluster-id=" + clusterId(address);
        Run put = meander("put", "x", 1, 2, "kept", "--join=" + address, same);
        put.ok();
        while (!Files.readString(dir.resolve("a.log")).contains("the disk has stopped")) {
            Thread.sleep(100);
        }

        server.destroy();
        assertThat(server.waitFor()).isZero();
        new ProcessBuilder("cp", "-Rp", dir + "/a", dir + "/as-stopped").start().waitFor();
        Process again = server("a", "--listen=" + address, "--init", "--set=replicas.min=1");
        meander("status", "--wait=90", "--join=" + address).ok();
        Run first = meander("get", "x", "--raw", "--join=" + address, same);
        Run second = meander("get", "x", "--raw", "--join=" + address, same);
        Run after = meander("status", "--json", "--join=" + address);
        assertThat(List.of(first, second))
                .as("in %s%n%s%n%s%n%s%n%s", dir, before, put, after, Files.readString(dir.resolve("a.log")))
                .containsOnly(new Run(Exit.OK, "kept", ""));
        assertThat(again.isAlive()).isTrue();
    }

    @Test
    void aGetThatNamesItsClusterIsNotAnsweredByAnotherAtTheSameAddress() throws IOException, InterruptedException {
        String address = Ports.anyFree();
        String join = "--join=" + address;
        Process ours = server("a", "--listen=" + address, "--init", "--set=replicas.min=1");
        meander("status", "--wait=90", join).ok();
        String same = "--cluster-id=" + clusterId(address);
        meander("put", "x", 1, 2, "kept", join, same).ok();
        ours.destroyForcibly().waitFor();

        server("b", "--listen=" + address, "--init", "--set=replicas.min=1");
        meander("status", "--wait=90", join).ok();
        meander("get", "x", join, same).exits(Exit.UNAVAILABLE, "another cluster");
        meander("status", join, same).exits(Exit.UNAVAILABLE, "another cluster");
        meander("get", "x", join, "--cluster-id=prod").exits(Exit.INVALID, "hexadecimal");
    }

    private static String clusterId(String address) {
        return meander("status", "--json", "--join=" + address)
                .json()
                .get("cluster_id")
                .asString();
    }

    private Process server(String name, String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "server",
                "--name=" + name,
                "--dir=" + dir.resolve(name)));
        command.addAll(1, jvmFlags);
        command.addAll(List.of(options));
        started.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(dir.resolve(name + ".log").toFile()))
                .start());
        return started.getLast();
    }

    private static String readiness(String address) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> reply = http.send(
                    HttpRequest.newBuilder(URI.create("http://" + address + "/readyz"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            return reply.statusCode() + " " + reply.body();
        }
    }
}
