/**
 * Calls to the cluster, each of them recorded.
 *
 * <p>About {@code --rate} calls a second (1,000) go through six Java clients and, 15% of them, HTTP. Six towns, among
 * them a pole, the antimeridian and a corner of the cube, hold 1,200 items that stay. Others bounce within a town,
 * travel between towns, come and go under conditions, or are fought over by version. Every 40 s a crowd of 800 fills a
 * stadium, half of it on one point, and leaves. Reads are circles, nearest N, sorted and streamed searches up to the
 * whole globe, gets, counts and exports. A third of the searches leave out values, and one move in eight has an empty
 * one. In one layer nearly all ids share over 250 bytes and part within a character. In the other they end in
 * punctuation or NUL, or have the full 512 bytes.
 *
 * <ul>
 *   <li><b>Fields:</b> Half the residents and movers have some, of mixed types. A quarter of the searches and counts
 *       have conditions.
 *   <li><b>Polygons and pages:</b> One search in eight is a star, half of them with a hole. One nearest search in eight
 *       goes through all its pages.
 *   <li><b>Scooters:</b> Three writers patch each one's place, battery and value, and rent and return it under
 *       {@code where}.
 *   <li><b>Check-ins:</b> Expire after 0.2 to 6 s, unless they are renewed or put for good. One in ten lasts half an
 *       hour.
 *   <li><b>Fairs:</b> About every 10 s a layer is filled, listed, exported, and dropped while its items move and others
 *       are put. It is then used again.
 *   <li><b>Feeds:</b> Four consumers call through any client or the gateway. One follows everything, and one lags by
 *       some 10 s. Two keep starting again from a snapshot, of a slice and of a circle. Half of the items are written
 *       with folding off.
 *   <li><b>Colliding ids:</b> 152 items on one point, in the layer {@code a}: 150 share the stored hash, and two would
 *       fool a multiplying hash. Only in the check's own cluster.
 * </ul>
 *
 * <p>With {@code --cold}, each server also gets three times its {@code memory.mb} in items of 750 bytes, half of it in
 * long ids, so homes outgrow memory as the ground does. They lie in and around the towns, and get a fifth more calls:
 * moves, patches, deletes, gets, searches and counts. The other load's exports include them. It sets
 * {@code memory.mb=8} and {@code range.max-items=1000}.
 *
 * <p>With {@code --import}, the load is one import after another, through {@code layOut} and {@code load}, at up to
 * {@code --rate} rows a second. Each has 30 s of rows, on new ground. About one call a second reads, moves or deletes a
 * recent row, so some ranges are read while they fill on disk and others only at the end. So few moves usually leave
 * promise 3 {@code NOT EXERCISED}. {@code range.max-items} is the rate, and at least 120.
 */
package dev.meander.check.load;
