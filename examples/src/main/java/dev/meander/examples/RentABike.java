package dev.meander.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.ErrorCode;
import dev.meander.client.Hit;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Parks three bikes in Amsterdam, finds the nearest that are free and charged, and lets two riders race for one. */
public final class RentABike {
    private static final String LAYER = "example-bikes";

    /** A bike that is silent for this long goes off the map. */
    private static final Duration SILENCE = Duration.ofMinutes(10);

    private RentABike() {}

    public static void main(String[] args) {
        if (args.length != 1) {
            System.err.println("usage: RentABike HOST:PORT[,HOST:PORT...]");
            System.exit(2);
        }
        try (MeanderClient client = MeanderClient.connect(args[0])) {
            park(client, "dam", 52.3731, 4.8926, 80);
            park(client, "centraal", 52.3791, 4.9003, 12);
            park(client, "rijksmuseum", 52.3600, 4.8852, 55);

            Search nearMe = Search.circle(52.3702, 4.8952, 2000)
                    .layers(LAYER)
                    .where("state=free")
                    .where("battery>30");
            List<Hit> nearest = client.search(nearMe.nearest(2)).hits();
            for (Hit hit : nearest) {
                System.out.println(hit.item().id() + " is " + Math.round(hit.distanceMeters()) + " m away");
            }
            String bike = nearest.get(0).item().id();

            // The bike reports where it is. That leaves its fields alone, and so spoils nobody's rental.
            client.write(Write.patch(LAYER, bike).at(52.3732, 4.8927).ttl(SILENCE));

            rent(client, bike, "the first rider");
            rent(client, bike, "the second rider");
        }
    }

    private static void park(MeanderClient client, String bike, double lat, double lon, int battery) {
        client.write(Write.put(LAYER, bike, lat, lon, bytes("a city bike"))
                .fields(Map.of("state", "free", "battery", battery))
                .ttl(SILENCE));
    }

    /** The condition and the change are one step, so only one rider can find the bike free. */
    private static void rent(MeanderClient client, String bike, String rider) {
        try {
            client.write(Write.patch(LAYER, bike)
                    .fields(Map.of("state", "rented", "rider", rider))
                    .where("state=free"));
            System.out.println(rider + " gets " + bike);
        } catch (MeanderException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            System.out.println(rider + " is too late");
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
