package dev.meander.geo;

/**
 * Sine and cosine of degrees. {@link Math}'s may differ in the last bit from one processor to the next, which would
 * let two machines disagree on an item's cell or on the rim; and neither it nor {@link StrictMath} gives exactly 0 at
 * a pole or at 180 degrees.
 */
public final class Degrees {
    private Degrees() {}

    public static double sin(double degrees) {
        if (degrees != 0 && Math.abs(degrees) < 44) {
            // As below, where there would be no quarter to take off. Every short distance needs two of these.
            return sinSeries(Math.toRadians(degrees));
        }
        double quarters = Math.rint(degrees * (1.0 / 90));
        return sin((int) quarters, degrees - 90 * quarters);
    }

    public static double cos(double degrees) {
        double quarters = Math.rint(degrees * (1.0 / 90));
        return sin((int) quarters + 1, degrees - 90 * quarters);
    }

    /** The angle between two longitudes, the short way round. */
    public static double apart(double lon1, double lon2) {
        return 180 - Math.abs(180 - Math.abs(lon1 - lon2));
    }

    private static double sin(int quarters, double rest) {
        double x = Math.toRadians(rest);
        double value = (quarters & 1) == 0 ? sinSeries(x) : cosSeries(x);
        return (quarters & 2) == 0 ? value : -value;
    }

    /** Up to 45 degrees, these Taylor series are right to the last bit or two. */
    private static double sinSeries(double x) {
        double z = x * x;
        double z2 = z * z;
        double low = -1.0 / 6 + z * (1.0 / 120) + z2 * (-1.0 / 5040 + z * (1.0 / 362880));
        double high = -1.0 / 39916800 + z * (1.0 / 6227020800L) - z2 * (1.0 / 1307674368000L);
        return x + x * z * (low + z2 * z2 * high);
    }

    private static double cosSeries(double x) {
        double z = x * x;
        double z2 = z * z;
        double low = -0.5 + z * (1.0 / 24) + z2 * (-1.0 / 720 + z * (1.0 / 40320));
        double high = -1.0 / 3628800 + z * (1.0 / 479001600) + z2 * (-1.0 / 87178291200L + z * (1.0 / 20922789888000L));
        return 1 + z * (low + z2 * z2 * high);
    }
}
