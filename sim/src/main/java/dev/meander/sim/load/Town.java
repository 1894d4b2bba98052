package dev.meander.sim.load;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Shaping;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A patch of ground. Items keep coming back to its few spots, so that piles form and old keys are used again. */
public final class Town {
    private static final double CUBE_CORNER_LAT = 35.264389682754654;
    private static final List<Point> AWKWARD = List.of(
            new Point(90, 0),
            new Point(-90, 77),
            new Point(0, 0),
            new Point(-17, 180),
            new Point(0, -45),
            new Point(CUBE_CORNER_LAT, 45),
            new Point(-CUBE_CORNER_LAT, -135));

    private final World world;
    private final Point centre;
    private final double meters;
    private final List<Point> spots = new ArrayList<>();
    private final double spotShare;

    public Town(World world, Point centre, double meters, double spotShare) {
        this.world = world;
        this.centre = centre;
        this.meters = meters;
        this.spotShare = spotShare;
        spots.add(centre);
        for (long i = world.between(1, 12); i > 0; i--) {
            spots.add(anywhere());
        }
    }

    public static Town random(World world) {
        Point centre = world.chance(0.4) ? world.pick(AWKWARD) : onEarth(world);
        return new Town(world, centre, (double) world.between(5, 300_000), world.pick(List.of(0.1, 0.5, 0.9)));
    }

    public static Point onEarth(World world) {
        return new Point(world.random().nextDouble(-90, 90), world.random().nextDouble(-180, 180));
    }

    public Point place() {
        return world.chance(spotShare) ? world.pick(spots) : anywhere();
    }

    /** Holds every place of the town. */
    public Area.Circle whole() {
        return new Area.Circle(centre, meters * 1.5);
    }

    public Area.Circle circle() {
        return switch (world.random().nextInt(10)) {
            case 0, 1, 2, 3 -> whole();
            case 4 -> new Area.Circle(world.pick(spots), 0);
            case 5 -> new Area.Circle(place(), (double) world.between(1, 25_000_000));
            default -> new Area.Circle(place(), meters * world.random().nextDouble(2));
        };
    }

    /** Its edges pass through places. It may go the long way round the globe. */
    public Area.Box box() {
        Point a = place();
        Point b = place();
        return new Area.Box(Math.min(a.lat(), b.lat()), a.lon(), Math.max(a.lat(), b.lat()), b.lon());
    }

    /** A triangle with its corners on places, or a box if those are nearly in line. */
    public Area shape() {
        Area.Triangle triangle = new Area.Triangle(place(), anywhere(), place());
        return triangle.thicknessMeters() > meters / 100 ? triangle : box();
    }

    /** Through places, so it often stands still or retraces itself. */
    public Area.Route route() {
        return new Area.Route(
                Stream.generate(this::place).limit(world.between(2, 8)).toList(),
                world.chance(0.1) ? 0 : meters * world.random().nextDouble(world.chance(0.5) ? 0.2 : 2));
    }

    /** One triangle, or enough that their cells must be cut. */
    public Shaping.Outline outline() {
        return Shaping.Outline.of(Stream.generate(this::shape)
                .filter(Area.Triangle.class::isInstance)
                .map(Area.Triangle.class::cast)
                .limit(world.chance(0.7) ? 1 : world.between(2, 12))
                .toList());
    }

    private Point anywhere() {
        S2Point offset = new S2Point(
                world.random().nextDouble(-1, 1),
                world.random().nextDouble(-1, 1),
                world.random().nextDouble(-1, 1));
        S2LatLng moved = new S2LatLng(centre.vector().add(offset.mul(meters / Point.EARTH_METERS / 2)));
        return new Point(Math.clamp(moved.latDegrees(), -90, 90), Math.clamp(moved.lngDegrees(), -180, 180));
    }
}
