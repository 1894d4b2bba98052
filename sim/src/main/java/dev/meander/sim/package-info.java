/**
 * A whole cluster in one thread, from one seed.
 *
 * <h2>What the seeds do</h2>
 *
 * <p>One seed in ten has no fault. One seed in 23 goes on in a second cluster, whose history decays and fills while
 * ranges move and servers restart and drain. Its consumers lag, change their fences and resume from earlier cursors,
 * and nothing excuses an error there. One seed in four gives writes request keys, and sends each several times through
 * any clients, half of the time with a gateway's fence. Seeds from 1000000000000 on add {@code IN}, {@code BETWEEN},
 * nested filters on writes and watches, and {@code searchAll}, unless they mix two builds. Those from 2000000000000 on
 * add shapes, lookups, {@code inside} and {@code outside} instead, and check at rest that the disks have exactly the
 * pieces of the stored shapes. From 4000000000000 on, most searches also have an order or a route. Those from
 * 5000000000000 on build and remove indexes amid the load, look items up by field, and compare the entries on the disks
 * with the items.
 *
 * <ul>
 *   <li><b>Calls:</b> Puts, moves, deletes, conditional writes, times to live of seconds (which may pass at once) and
 *       of years (which may not), batches, gets of one item and of many, pages of a layer, filters, circles, boxes,
 *       nearest N, counts, streams with slow readers, exports; in one seed of five, drops of layers amid all of those;
 *       in one of three, consumers of the change feed, watches and fences.
 *   <li><b>Ground:</b> Towns from 5 m to 300 km, also on the poles, the antimeridian and the cube's corners, with piles
 *       on exact points.
 * </ul>
 *
 * <p>Faults overlap freely. Disks are also lost, restored and damaged while ranges are degraded, but the last copy of a
 * log entry is spared, and so is the one case that the guarantees leave out. Where lost disks keep the cluster from
 * healing, and only there, the run calls {@code recover}, and the whole history must still keep the promises. One run
 * in eight then ends in a disaster, which wipes, damages and restores any number of disks. One seed in seven instead
 * copies every disk within a barrier, amid load and faults, and ends by restoring those copies. One in twelve runs an
 * archive that keeps crashing, and what it would restore for a time is judged as an export of that instant. Another one
 * in twelve has a standby, with faults of its own and a mirror that is killed, doubled and cut off. Its searches, and
 * its items once it is promoted, are judged as reads since its {@code complete_until}. One in ten ends by stopping a
 * replica of a home amid writes, losing the other two, and recovering from the one that lags.
 *
 * <h2>Models of size and load</h2>
 *
 * <ul>
 *   <li><b>{@code scale SERVERS RANGES CLIENTS}:</b> One large simulated cluster under a light load, through the loss
 *       of a server and of a zone, with what each phase costs.
 *   <li><b>{@code layout SERVERS ITEMS SLOWNESS}:</b> The same, while it is laid out for a bulk import. A message costs
 *       40 µs times {@code SLOWNESS}, and the control range's servers also pay that multiple of their real processor
 *       time, so only a run with 0 repeats exactly.
 *   <li><b>{@code grow SERVERS MORE ITEMS SLOWNESS}:</b> The same, while more servers join one that holds the items.
 *       Each simulated item stands for 2,000.
 *   <li><b>{@code surge SEED SERVERS WRITES QUERIES SECONDS [TWIST...]}:</b> A model of a stadium on busy servers with
 *       three cores: for the loop, for searches, and for a tunnel that takes 65 µs a packet. The crowd may be on a
 *       {@code point}, {@code even} over all ground or in {@code three} places, and may {@code walk} or {@code leave}.
 *       {@code death} kills one of its servers, and {@code faults} then the control leader and a zone too. Servers may
 *       have {@code one-core}, get a {@code half-core} for the loop as on a busy machine of two, share
 *       {@code two-cores} with a collector and a host that steals time, or be five times as {@code slow}. {@code light}
 *       makes a tenth of the calm calls and only charges for the rest, {@code sparse} has 200 clients, and
 *       {@code messages} lists what is in the fullest tunnel. It prints latencies and failures by the second, and
 *       checks no answers.
 *   <li><b>{@code overload SEED SERVERS CLIENTS CAPACITY SCENE...}:</b> Many clients on servers of one slow core, which
 *       pay for each message, search and logged byte. The scenes are {@code load:TIMES} the capacity, a {@code pause}
 *       of all for 8 s or a {@code blip} of 2 s, a {@code restart} of all, and a {@code zone} that dies and returns.
 *       Each prints its goodput, and for how long calls go on failing. Those after the word {@code timeline} print
 *       every second and its messages.
 *   <li><b>{@code peak SEED SERVERS CLIENTS THINNING SCENE...}:</b> The peak on machines with real costs and starved
 *       hosts (see journal/peak-in-the-simulator.md). One call, range and client stand for {@code THINNING}. The scenes
 *       are {@code calm}, {@code cold}, {@code pause}, {@code machine}, {@code cut}, {@code zone}, {@code steps} and
 *       {@code past}. Each runs on a thread of its own, and at {@code 1 400 12 25} takes about 4 minutes and 5 GB.
 * </ul>
 */
package dev.meander.sim;
