/**
 * Decides which writes a server takes when it cannot keep up.
 *
 * <p><b>The problem.</b> A logged write can no longer be refused. But when writes begin to take long, a server cannot yet tell
 * an overload, which must refuse some, from a burst or the stall of a failure, which must refuse none.
 *
 * <p><b>The invariant.</b> A server has a queue of writes in the log of each home that it leads, and one for each ground range that
 * those homes write to. Each holds only what it can finish in a short time, its <em>target</em>. All other writes wait unlogged, in the
 * <em>line</em> of its {@code Window}. So the verdict can wait until the cause is clear, and a slow range holds up only its own writers.
 *
 * <ol>
 *   <li><b>The window grows with each write that is done within the target, and shrinks with each that is not,</b> by their ratio. A
 *       small step is added in each round trip, or the server nearest to a ground range would get all of it. A queue that is not late
 *       also takes a burst.
 *   <li><b>The target is 300 ms, and more for slow disks.</b> It does not follow the writes' own times: the windows of several
 *       servers would push each other's up.
 *   <li><b>A late line refills the window evenly.</b> Writes that go together finish together, and each server on their way would
 *       idle while the others work.
 *   <li><b>A late line that moves for 700 ms without getting shorter is an overload, unless it could be a burst.</b> From then on, a
 *       write that has waited 250 ms is refused. A stalled line does not move. That of a burst gets shorter, but not at once: clients let
 *       a burst out through their own windows, and so they do the backlog of a short stall. So a line may grow to 2 s of work, for up to 4 s.
 *   <li><b>No overload begins for 8 s after a peer dies or begins to straggle,</b> while the ranges of an import are loaded, or while
 *       a crowd is being spread. Those backlogs come from elsewhere in waves, and pass.
 *   <li><b>A queue that holds a write for longer than a failure explains takes none</b> ({@code Failover}).
 * </ol>
 *
 * <p><b>Several windows.</b> A write needs those of its home and of up to two ground ranges. It takes its {@code Places} in all at one
 * instant, and until then has none. So writes cannot wait for each other, and the writers of a dead range take nothing from a sound one.
 *
 * <ol>
 *   <li><b>It stands in one line at a time, and in each by its age.</b> When its turn comes and another window does not let it in, it goes
 *       to that one's line, ahead of all that came after it.
 *   <li><b>A window lets it in from another line if no older write waits there, even a little beyond its size.</b> Two busy windows
 *       seldom have a free place at the same instant. The margin grows with each line that it has stood in, so none is passed back and
 *       forth for ever.
 *   <li><b>A move gives up the place at its destination once it has arrived.</b>
 * </ol>
 *
 * <p>Writes join a line only while half of the server's memory for writes is free ({@code WriteBudget}).
 */
package dev.meander.server.home.admission;
