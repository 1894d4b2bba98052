package dev.meander.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.ErrorCode;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.util.List;

/** Parks three bikes in Amsterdam, finds the nearest, and lets two riders race for it. */
public final class RentABike {
    private static final String LAYER = "example-bikes";

    private RentABike() {}

    public static void main(String[] args) {
        if (args.length != 1) {
            System.err.println("usage: RentABike HOST:PORT[,HOST:PORT...]");
            System.exit(2);
        }
        try (MeanderClient client = MeanderClient.connect(args[0])) {
            client.put(LAYER, "dam", 52.3731, 4.8926, bytes("free"));
            client.put(LAYER, "centraal", 52.3791, 4.9003, bytes("free"));
            client.put(LAYER, "rijksmuseum", 52.3600, 4.8852, bytes("free"));

            Search nearMe = Search.circle(52.3702, 4.8952, 2000).layers(LAYER);
            List<Hit> nearest = client.search(nearMe.nearest(2)).hits();
            for (Hit hit : nearest) {
                System.out.println(hit.item().id() + " is " + Math.round(hit.distanceMeters()) + " m away");
            }

            Item bike = nearest.get(0).item();
            rent(client, bike, "the first rider");
            rent(client, bike, "the second rider");
        }
    }

    /** The condition holds only if nobody has changed the bike since it was read. */
    private static void rent(MeanderClient client, Item bike, String rider) {
        try {
            client.write(Write.put(LAYER, bike.id(), bike.lat(), bike.lon(), bytes(rider))
                    .ifVersion(bike.version()));
            System.out.println(rider + " gets " + bike.id());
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
