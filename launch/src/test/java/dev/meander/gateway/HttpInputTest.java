package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ClientOptions;
import dev.meander.net.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What is refused, and why. There is no cluster behind this gateway, so a request that got through would get 503. */
class HttpInputTest {
    private static final String ITEM = Http.item("l", "a");

    private static ServerSocket silentServer;
    private static Gateway gateway;
    private static Http http;

    @BeforeAll
    static void start() throws IOException {
        silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        ClientOptions options =
                ClientOptions.of("127.0.0.1:" + silentServer.getLocalPort()).withTimeout(Duration.ofMillis(300));
        gateway = Gateway.start(new GatewayConfig(options, "127.0.0.1:0", "127.0.0.1:0", 1, Security.none(), 64 << 20));
        http = new Http(gateway);
    }

    @AfterAll
    static void stop() throws IOException {
        gateway.close();
        silentServer.close();
    }

    @Test
    void badBodies() {
        put("").isInvalid("empty");
        put("[1]").isInvalid("JSON object");
        put("{'lat':1,'lon':2").isInvalid("not valid JSON");
        put("{'lat':1,'lon':2,}").isInvalid("not valid JSON");
        put("{'lat':1,'lon':2}{}").isInvalid("more after");
        put("{'lat':NaN,'lon':2}").isInvalid("NaN");
        put("{'lat':1,'lat':2,'lon':2}").isInvalid("Duplicate", "lat");
        put("{'lat':1}").isInvalid("lon is missing");
        put("{'lat':null,'lon':2}").isInvalid("lat must be a number, not null");
        put("{'lat':'1','lon':2}").isInvalid("lat must be a number");
        put("{'lat':1,'lon':1e999}").isInvalid("longitude");
        put("{'lat':1,'lng':2}").isInvalid("unknown field 'lng'");
        put("{'lat':1,'lon':2,'id':'b'}").isInvalid("id is 'b'");
        put("{'lat':1,'lon':2,'value':1}").isInvalid("value must be a string");
        put("{'lat':1,'lon':2,'value':{'a':'\\ud800'}}").isInvalid("urrogate");
        put("{'lat':1,'lon':2,'value_base64':[]}").isInvalid("value_base64 must be a string");
        put("{'lat':1,'lon':2,'value':'\\ud800'}").isInvalid("urrogate");
        put("{'lat':1,'lon':2,'value_base64':'*'}").isInvalid("value_base64");
        put("{'lat':1,'lon':2,'value':'','value_base64':''}").isInvalid("not both");
        put("{'lat':1,'lon':2,'if_absent':true,'if_version':'3'}").isInvalid("only one");
        put("{'lat':1,'lon':2,'x':" + "[".repeat(100_000)).isInvalid("not valid JSON");
        http.send("PUT", ITEM + "?ifversion=3", "{'lat':1,'lon':2}").isInvalid("ifversion");
        http.send("PUT", ITEM, "{'lat':1,'lon':2}", "If-Match", "3").isInvalid("if_version");
        http.send("POST", "/v1/batch", "[]").isInvalid("writes");
        http.send("POST", "/v1/batch", "{'writes':[{}").isInvalid("not valid JSON");
    }

    @Test
    void badParameters() {
        for (String number : List.of("", "NaN", "Infinity", "1f", "0x10", "1,5", "%201", "1e999")) {
            http.get("/v1/near?lat=1&lon=2&radius_m=" + number).isInvalid("radius_m");
        }
        String near = "/v1/near?lat=1&lon=2&radius_m=3";
        for (String limit : List.of("0", "-1", "1.5", "99999999999", "")) {
            http.get(near + "&limit=" + limit).isInvalid("limit");
        }
        http.get(near + "&lat=1").isInvalid("lat is given more than once");
        http.get(near + "&sort=id").isInvalid("sort must be distance");
        http.get(near + "&layers=a").isInvalid("unknown parameter 'layers'", "layer");
        http.get(near + "&layer=").isInvalid("layer");
        http.get(near + "&layer=%FF").isInvalid("UTF-8");
        http.get("/v1/box?south=2&west=0&north=1&east=1").isInvalid("south");
        http.get("/v1/layers/l/items/a/b").isError(404, "not_found", "%2F");
        http.send("POST", ITEM, "{}").isError(405, "invalid", "PUT, PATCH, GET, HEAD, DELETE");
    }

    @Test
    void limits() throws IOException {
        http.get(Http.item("l".repeat(129), "a")).isError(413, "too_large", "layer", "128");
        http.get(Http.item("l", "é".repeat(257))).isError(413, "too_large", "id", "512");
        put("{'lat':1,'lon':2,'value':'" + "v".repeat((1 << 20) + 1) + "'}").isError(413, "too_large", "value");
        put(" ".repeat(17 << 20)).isError(413, "too_large", "16 MiB");
        http.send("POST", "/v1/batch", "{'writes':[" + "{},".repeat(10_000) + "{}]}")
                .isError(413, "too_large", "10000");
        assertThat(
                        raw(
                                "PUT " + ITEM
                                        + " HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
        assertThat(http.metric("meander_gateway_held_bytes")).isZero();
    }

    @Test
    void brokenHttp() throws IOException {
        assertThat(raw("GET /v1/layers/l/items/50% HTTP/1.1\r\nHost: localhost\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("%25");
        assertThat(raw("nonsense\r\n\r\nGET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .doesNotContain("200 OK");
        assertThat(raw("PUT " + ITEM + " HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(raw("HEAD /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n\r\n");
    }

    @Test
    void brokenResp() throws IOException {
        int port = gateway.respAddress().getPort();
        for (String bad :
                List.of("*x\r\n", "*1\r\n:1\r\n", "*1\r\n$-5\r\n", "*1\r\n$1\r\nabc\r\n", "*1\r\n$999999999\r\n")) {
            assertThat(Http.raw(port, "PING\r\n" + bad + "PING\r\n"))
                    .matches("\\+PONG\r\n-ERR Protocol error: [^\n]*\n");
        }
        assertThat(Http.raw(port, "*1\r\n$6\r\na\r\n+OK\r\n")).hasLineCount(1);
        assertThat(Http.raw(port, "QUIT\r\nPING\r\n")).isEqualTo("+OK\r\n");
    }

    @Test
    void aliveButNotReadyWithoutACluster() {
        http.get("/healthz").ok();
        http.get("/readyz").isError(503, "unavailable", "cannot reach");
        assertThat(http.get("/v1/near?lat=1&lon=2&radius_m=1e+3").status()).isEqualTo(503);
        assertThat(http.metric("meander_cluster_reachable")).isZero();
    }

    private static Http.Response put(String body) {
        return http.send("PUT", ITEM, body);
    }

    private static String raw(String request) throws IOException {
        return Http.raw(http.port(), request);
    }
}
