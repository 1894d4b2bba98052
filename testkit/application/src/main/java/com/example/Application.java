package com.example;

import com.google.protobuf.StringValue;
import dev.meander.client.ClientOptions;
import dev.meander.client.Feed;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.net.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.ConfigurableApplicationContext;

/** Uses the client over TLS, while its own Netty serves HTTP. Takes the servers and a folder of credentials. */
@SpringBootApplication
public class Application {
    public static void main(String[] args) throws Exception {
        try (ConfigurableApplicationContext spring =
                        SpringApplication.run(Application.class, "--server.port=0", "--server.address=127.0.0.1");
                MeanderClient client = MeanderClient.connect(ClientOptions.of(args[0]), Security.load(Path.of(args[1])))) {
            String cursor = client.changes(Feed.of(List.of("vans"))).cursor();
            byte[] value = StringValue.of("parked").toByteArray();
            client.write(Write.put("vans", "v1", 52.52, 13.4, value).fields(Map.of("seats", 9)));

            Search search = Search.circle(52.52, 13.4, 100).layers("vans").where("seats>2");
            byte[] found = client.search(search).hits().get(0).item().value();
            expect("the value", StringValue.parseFrom(found).getValue().equals("parked"));
            expect("the status", !client.status().getNodesList().isEmpty());
            expect("a change", !client.changes(Feed.of(List.of("vans")).after(cursor).waitUpTo(Duration.ofSeconds(10))).changes().isEmpty());

            // Netty would fall back on a slower transport without a word.
            Path maps = Path.of("/proc/self/maps");
            if (Files.exists(maps)) {
                String loaded = Files.readString(maps);
                expect("the client's native transport", loaded.contains("libdev_meander_shaded_netty_transport"));
            }
        }
        System.out.println("The application has passed.");
    }

    private static void expect(String what, boolean holds) {
        if (!holds) {
            throw new AssertionError(what + " is wrong or missing");
        }
    }
}
