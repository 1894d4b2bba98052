package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls a gateway through the JDK's client or, to control every byte, through a socket. */
record Http(HttpClient client, String base, int port) {
    static final JsonMapper JSON = new JsonMapper();

    record Response(int status, String body) {
        JsonNode json() {
            return JSON.readTree(body);
        }

        JsonNode ok() {
            assertThat(status).as(body).isEqualTo(200);
            return json();
        }

        List<String> ids() {
            JsonNode answer = ok();
            assertThat(answer.get("count").asInt())
                    .isEqualTo(answer.get("items").size());
            return answer.get("items").findValuesAsString("id");
        }

        void isError(int wantedStatus, String code, String... words) {
            assertThat(status).as(body).isEqualTo(wantedStatus);
            assertThat(json().at("/error/code").asString()).isEqualTo(code);
            assertThat(json().at("/error/message").asString()).contains(words);
        }

        void isInvalid(String... words) {
            isError(400, "invalid", words);
        }
    }

    Http(Gateway gateway) {
        this(
                HttpClient.newHttpClient(),
                "http://127.0.0.1:" + gateway.httpAddress().getPort(),
                gateway.httpAddress().getPort());
    }

    static String item(String layer, String id) {
        return "/v1/layers/%s/items/%s"
                .formatted(URLEncoder.encode(layer, UTF_8), URLEncoder.encode(id, UTF_8))
                .replace("+", "%20");
    }

    Response get(String path, String... headers) {
        return send("GET", path, "", headers);
    }

    /** Single quotes in the body stand for double ones. Each JSON reply of the API is checked against its description. */
    Response send(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        if (headers.length > 0) {
            request.headers(headers);
        }
        HttpResponse<String> response = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        Response reply = new Response(response.statusCode(), response.body());
        boolean json = response.headers().firstValue("content-type").orElse("").startsWith("application/json");
        if (json && path.startsWith("/v1/") && !reply.body().isEmpty()) {
            OpenApi.check(method, response.uri().getRawPath(), reply);
        }
        return reply;
    }

    double metric(String name) {
        return get("/metrics")
                .body
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }

    /** Sends the text, closes the sending side, and returns all that comes back. */
    static String raw(int port, String text) throws IOException {
        try (Socket socket = open(port, text)) {
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    static Socket open(int port, String text) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(64 << 10);
        socket.setSoTimeout(60_000);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return socket;
    }
}
