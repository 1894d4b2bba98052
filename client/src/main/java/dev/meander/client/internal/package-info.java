/**
 * The client's threads, and the calls that span several. Nothing in this package or below it is part of the API.
 *
 * <h2>Threads</h2>
 *
 * <p>The threads share one map. Another starts when over 500 reads a second for each thread find them all busy, or at
 * once when they all have a backlog: 96 reads, or one that has waited 0.5 ms to start.
 *
 * <p>A read goes to the first thread that has fewer than two in progress and is not reading a large answer, or else to
 * the least busy. Where many servers are a long round trip away, a thread takes as many as make 10,000 a second, since
 * each further thread would mean further links and packets. Reads that are made together leave together, up to 16 as
 * the load rises.
 *
 * <p>A thread looks for repeats in large searches and counts in short slices, and they take turns. Together they keep a
 * fifth of a thread that other calls fill, and otherwise all that is left.
 *
 * <p>Writes are divided by name among one in eight of the threads, which keeps each item's writes in order.
 *
 * <p>A thread finishes calls before it starts new ones. Reads that have waited 50 ms to start let newer ones pass, until
 * half of their timeout is gone. A stream that is read at full speed gives way to other calls ten thousand times a second.
 *
 * <h2>Memory</h2>
 *
 * <p>Replies of over 512 KiB come in only as far as an eighth of the heap holds them, over all the clients of a
 * process. The others wait in their sockets. So that calls can fail on a full heap, a process sets 1/2,048 of it aside,
 * between 0.5 and 16 MiB.
 *
 * <h2>Writes</h2>
 *
 * <p>If the writes of one item keep coming until half a timeout's worth waits, only about a second's worth may wait
 * from then on, and further single writes are refused. So is any whose turn comes too late for an answer. If the last
 * of some folded puts is refused because its ground is unavailable, an earlier one that goes to other ground is sent by
 * itself, unless under 0.1 s of its timeout is left.
 *
 * <p>An overloaded server slows a batch down, within its timeout: each server is sent only as much as it finishes in
 * about 200 ms. While over 32,768 writes wait to be sent, single ones fail at once if the client reaches neither a
 * leader nor a majority of their home. A {@code load} is less cheap for about {@code notes.retention-ms} after an
 * ordinary write of one of its items has ended in doubt.
 */
package dev.meander.client.internal;
