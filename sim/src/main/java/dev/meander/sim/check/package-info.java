/**
 * What clients sent and got, and whether that keeps the promises. Shares no logic with the code under test.
 *
 * <p>Each failure names the rule that it has broken:
 *
 * <ul>
 *   <li><b>{@code missing item}, {@code stale item}, {@code wrong count}:</b> A read sees each item as its last write
 *       acknowledged before the read began left it, or as an overlapping write did. It returns the item if all of those
 *       states match. An item with a time to live may be missing only once all of that has passed, less the 2.5% that a
 *       clock may gain.
 *   <li><b>{@code nothing twice}, {@code nothing outside}, {@code wrong distance}, {@code wrong order}:</b> Each answer
 *       by itself, against separately written geometry.
 *   <li><b>{@code refused write shows}, {@code write applied twice}, {@code never written}:</b> A tag comes back only
 *       if its write was not refused, and always under one version.
 *   <li><b>{@code versions must rise}, {@code writes in order}:</b> An item's writes, in version order, explain every
 *       {@code existed}, every condition and every conflict.
 *   <li><b>{@code a keyed write counts once}:</b> All repeats under one key are told the same outcome, and all but one
 *       that it is replayed.
 *   <li><b>{@code one cut}:</b> A drop takes all of its layer up to one version, and nothing above it. Once a write has
 *       followed it, no read finds what it took.
 *   <li><b>{@code feed: once and in order}, {@code feed: no gap}, {@code feed: nothing else}:</b> A chain of cursors
 *       gives each saved write that was not folded, with rising versions for each item, and only what happened. It
 *       expires only after a lost disk or server, a drop amid an upgrade, or with a short retention.
 *   <li><b>{@code feed: leaves the items}:</b> Applying a feed's changes gives what the final export does.
 *   <li><b>{@code watch: no visit is missed}, {@code no leave is missed}, {@code once and in order}, {@code nothing
 *       else}:</b> By the events of a watch or a fence, each saved version is inside just if it matches, wherever the
 *       caller broke off and resumed. At {@code ready}, what a watch has shown must pass for a search.
 *   <li><b>{@code missing entry}, {@code stale entry}, {@code an index stays}:</b> At rest, each item has the entries
 *       of its indexed values, and in a run without faults there are no others. No lookup lacks an index that has been
 *       built and not removed.
 *   <li><b>{@code lease}:</b> Every 70 ms, inside all servers: a replica that may answer has applied all that is
 *       complete, and no part of it has been split off.
 *   <li><b>{@code lost majority}:</b> From 5 s after the loss, writes are refused and queries fail, naming a range.
 *       Other ground answers. It serves with one of the two back; if that one waits for the other, it names it, and
 *       {@code vouch} is enough.
 *   <li><b>{@code liveness}, after an outage of the site:</b> Every range that keeps a majority has a leader within 30
 *       s of the start. That may take one {@code vouch --all}, but not if the power went at once and the dead servers
 *       with one more are no quorum.
 *   <li><b>{@code broken links}:</b> With one link between servers and one from a client broken, every write is saved.
 *   <li><b>{@code only the servers needed}:</b> In calm, a query goes only to servers that held ground in its area
 *       within the last 5 s.
 *   <li><b>{@code failure without a fault}:</b> With rebalancing alone no call fails, but for a call that outlasts the
 *       notes or receipts.
 *   <li><b>{@code liveness}:</b> Once faults end, every call, move, merge and repair ends, and every client is served.
 *       A search may still outlast the notes.
 *   <li><b>{@code replicas are identical}, {@code homes agree with the ground}, {@code stray copy}, {@code item
 *       count}:</b> The rows on the disks, at the end.
 *   <li><b>{@code copy not used}:</b> After a disaster and a recovery, every item whose last write is still on some
 *       disk is served. At a bad block, that row may be in the file of unsure items instead.
 *   <li><b>{@code harm on surviving ground}:</b> After a recovery from a lagging home, ground that has every write
 *       serves each item as it was last saved, and takes back no item that is not listed.
 *   <li><b>{@code barrier}, {@code snapshots restored}:</b> No item changes within a barrier. Its snapshots give back
 *       exactly those items, without {@code --salvage}.
 *   <li><b>{@code salvage without a restore}:</b> {@code recover} asks for {@code --salvage} only in a run that has
 *       restored a disk.
 *   <li><b>{@code crash}, {@code sound disk given up}, {@code server refuses to run}:</b> No process throws or gives up
 *       without cause.
 * </ul>
 */
package dev.meander.sim.check;
