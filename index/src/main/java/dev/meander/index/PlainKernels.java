package dev.meander.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Nothing here branches on a comparison of distances, which the processor would guess wrongly half the time. For one thread. */
final class PlainKernels implements Kernels {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private int[] lower = {};
    private int[] higher = {};

    /** Chooses pivots. Fixed places would be slow for rows along a road through the centre. */
    private int random;

    @Override
    public long within(byte[] points, int rows, Plane plane, float mostSquare) {
        int most = Float.floatToRawIntBits(mostSquare);
        long set = 0;
        for (int row = rows - 1; row >= 0; row--) {
            set = set << 1 | (Float.floatToRawIntBits(square(points, row, plane)) - most - 1) >>> 31;
        }
        return set;
    }

    @Override
    public long distances(byte[] points, int rows, Plane plane, float added, int most, int[] into) {
        long set = 0;
        for (int row = rows - 1; row >= 0; row--) {
            into[row] = Float.floatToRawIntBits((float) Math.sqrt(square(points, row, plane)) + added);
            set = set << 1 | (into[row] - most - 1) >>> 31;
        }
        return set;
    }

    @Override
    public int select(int[] values, int count, int rank) {
        if (lower.length < count) {
            lower = new int[2 * count];
            higher = new int[2 * count];
        }
        int[] from = values;
        int wanted = rank;
        for (int left = count; ; ) {
            random = random * 1_664_525 + 1_013_904_223;
            int pivot = from[(int) ((Integer.toUnsignedLong(random) * left) >>> Integer.SIZE)];
            int below = 0;
            int above = 0;
            for (int i = 0; i < left; i++) {
                int value = from[i];
                lower[below] = value;
                higher[above] = value;
                below += (value - pivot) >>> 31;
                above += (pivot - value) >>> 31;
            }
            if (wanted >= below && wanted < left - above) {
                return pivot;
            }
            from = wanted < below ? lower : higher;
            int passed = wanted < below ? 0 : left - above;
            left = wanted < below ? below : above;
            wanted -= passed;
        }
    }

    private static float square(byte[] points, int row, Plane plane) {
        int point = (int) INT.get(points, Integer.BYTES * row);
        float y = Columns.yOf(point) * plane.yStep + plane.y;
        float x = Columns.xOf(point) * plane.xStep + plane.x;
        return y * y + x * x;
    }
}
