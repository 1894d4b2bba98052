package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Polygon;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Shapes that keep changing their outlines, over a few ranges or over several towns, and lookups of them. */
final class Districts {
    private static final int ZONES = 10;
    private static final int LOOKERS = 10;

    /** So a point is in far fewer shapes than a conflict names. */
    private static final int MAX_DOUBTS = 20;

    private final Clients clients;
    private final String layer;

    /** A write in doubt may happen at any later time, so little can be demanded of its item. Its zone then goes on under another id. */
    private final int[] doubts = new int[ZONES];

    Districts(Clients clients, World world) {
        this.clients = clients;
        this.layer = world.layer("districts");
    }

    void start(Crew crew, double rate) {
        // These never change, and take in all of their towns but a hole.
        Tasks.atOnce(World.TOWNS, town -> {
            Polygon outline = Polygon.random(town, 3 * World.TOWN_METERS, new SplittableRandom(town.hashCode()));
            Change put = clients.change(layer + "/town" + World.TOWNS.indexOf(town), town);
            clients.write(put.with(Extras.shape(outline)), Role.LOAD);
        });
        crew.hire(ZONES, 0.2 * rate, this::redraw);
        crew.hire(LOOKERS, 0.8 * rate, (i, random) -> clients.lookUp(layer, World.inTown(i, random), random));
    }

    /** One in ten becomes a plain item or goes. */
    private void redraw(int zone, RandomGenerator random) {
        Place centre = World.inTown(zone, random);
        int roll = random.nextInt(20);
        Change change = clients.change(layer + "/d" + zone + "." + doubts[zone], roll == 0 ? null : centre);
        double meters = zone == 0 ? 3e6 : World.TOWN_METERS * random.nextDouble(0.5, 3);
        Change shaped = roll <= 1 ? change : change.with(Extras.shape(Polygon.random(centre, meters, random)));
        doubts[zone] += clients.write(shaped, random).call().unknown() && doubts[zone] < MAX_DOUBTS ? 1 : 0;
        // The instant after an acknowledgement is when a replica is most likely to be behind.
        clients.lookUp(layer, World.inTown(zone, random), random);
    }
}
