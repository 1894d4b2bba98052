package dev.meander.net;

import static dev.meander.net.Probe.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.protocol.Link;
import dev.meander.protocol.Link.Access;
import dev.meander.wire.Message;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecurityTest {
    @TempDir
    static Path dir;

    @BeforeAll
    static void makeCredentials() throws IOException {
        Credentials.create(dir.resolve("ours"), List.of("gateway.example", "192.0.2.1"));
        Credentials.create(dir.resolve("theirs"));
        Credentials.createReplacing(dir.resolve("ours/node"), dir.resolve("next"), List.of());
        mix("old-token", "next/read/ca.pem", "ours/admin/token");
        mix("old-node", "next/node/ca.pem", "ours/node/node.pem", "ours/node/node.key");
        mix("old-node", "ours/node/read.sha256", "ours/node/write.sha256", "ours/node/admin.sha256");
        mix("wrong-token", "ours/read/ca.pem", "theirs/admin/token");
        mix("wrong-node", "ours/node/ca.pem", "theirs/node/node.pem", "theirs/node/node.key");
        mix("wrong-node", "theirs/node/read.sha256", "theirs/node/write.sha256", "theirs/node/admin.sha256");
    }

    @ParameterizedTest
    @CsvSource({"node,PEER", "read,READ", "write,WRITE", "admin,ADMIN"})
    void eachFolderProvesItsAccess(String folder, Access access) throws Exception {
        try (Probe server = new Probe(load("ours/node"));
                Probe client = new Probe(load("ours/" + folder))) {
            server.onMessage = Link::send;
            Link link = client.open(server.listen());
            Message message = Samples.rows(1, 3_000_000);
            client.run(() -> link.send(message));
            assertThat(next(client.received).equals(message)).isTrue();
            assertThat(server.ask(next(server.opened)::access)).isEqualTo(access);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ours/node,wrong-token,the token is not",
        "next/node,old-token,the token is not",
        "next/node,old-node,unauthorized",
        "ours/node,,needs credentials",
        "ours/node,theirs/admin,another cluster",
        "ours/node,theirs/node,another cluster",
        "ours/node,wrong-node,unauthorized",
        ",ours/admin,does not use TLS"
    })
    void mismatchedCredentialsNeverOpenALink(String serving, String calling, String cause) throws Exception {
        try (Probe server = new Probe(load(serving));
                Probe client = new Probe(load(calling))) {
            client.dial(server.listen());
            List<String> reasons = List.of(next(client.closed), next(server.closed));
            assertThat(reasons.get(0)).startsWith("unauthorized").contains(cause);
            assertThat(reasons.toString()).doesNotContain(token("theirs/admin"), token("ours/admin"));
            assertThat(client.opened).isEmpty();
            assertThat(server.opened).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ours/node,next/1/node,PEER",
        "next/1/node,ours/node,PEER",
        "next/1/node,ours/write,WRITE",
        "next/1/node,next/2/write,WRITE",
        "next/1/node,next/2/node,PEER",
        "next/2/node,next/1/node,PEER",
        "next/2/node,next/2/admin,ADMIN",
        "next/2/node,next/node,PEER",
        "next/node,next/2/node,PEER",
        "next/node,next/2/read,READ",
        "next/node,next/read,READ"
    })
    void eachStageOfAReplacementWorksWithItsNeighbours(String serving, String calling, Access access) throws Exception {
        try (Probe server = new Probe(load(serving));
                Probe client = new Probe(load(calling))) {
            client.open(server.listen());
            assertThat(server.ask(next(server.opened)::access)).isEqualTo(access);
        }
    }

    @Test
    void aReplacementKeepsTheGatewaysNames() throws Exception {
        try (InputStream pem = Files.newInputStream(dir.resolve("next/node/node.pem"))) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            assertThat(certificate.getSubjectAlternativeNames())
                    .extracting(name -> name.get(1).toString())
                    .contains("gateway.example", "192.0.2.1")
                    .doesNotHaveDuplicates();
        }
        assertThatThrownBy(() -> Credentials.createReplacing(dir.resolve("ours/admin"), dir.resolve("no"), List.of()))
                .hasMessageContaining("a client's folder");
    }

    @Test
    void tokensAreCheckedForTheGateway() throws IOException {
        Security node = load("ours/node");
        assertThat(node.access(token("ours/write"))).isEqualTo(Access.WRITE);
        assertThat(node.access(token("theirs/write"))).isNull();
        assertThat(node.access("")).isNull();
        assertThat(node.access(null)).isNull();
        assertThat(Security.none().access(null)).isEqualTo(Access.PEER);
    }

    @Test
    void beyondLoopbackTakesCredentialsOrAFlag() {
        assertThatThrownBy(() -> Security.none().listenAddress("0.0.0.0:7000")).hasMessageContaining("--insecure");
        assertThatThrownBy(() -> load("ours/admin").listenAddress("127.0.0.1:7000"))
                .hasMessageContaining("node folder");
        for (Security allowed : List.of(Security.insecure(), load("ours/node"))) {
            assertThat(allowed.listenAddress("0.0.0.0:7000").getPort()).isEqualTo(7000);
        }
        assertThat(Security.none().listenAddress("[::1]:7000").getPort()).isEqualTo(7000);
    }

    @Test
    void credentialsArePrivateAndNeverOverwritten() throws IOException {
        try (Stream<Path> ours = Files.walk(dir.resolve("ours"));
                Stream<Path> next = Files.walk(dir.resolve("next"))) {
            for (Path file : Stream.concat(ours, next).toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .endsWith("------");
            }
        }
        assertThat(dir.resolve("ours/read").toFile().list()).containsExactlyInAnyOrder("ca.pem", "token");
        assertThatThrownBy(() -> Credentials.create(dir.resolve("ours"))).hasMessageContaining("not empty");
        assertThatThrownBy(() -> load("ours")).hasMessageContaining("node, read, write or admin");
    }

    private static Security load(String folder) {
        return folder == null ? Security.none() : Security.load(dir.resolve(folder));
    }

    private static String token(String folder) throws IOException {
        return Files.readString(dir.resolve(folder).resolve("token")).strip();
    }

    private static void mix(String folder, String... files) throws IOException {
        Path mixed = Files.createDirectories(dir.resolve(folder));
        for (String file : files) {
            Files.copy(dir.resolve(file), mixed.resolve(Path.of(file).getFileName()));
        }
    }
}
