/**
 * Decides which writes a server takes when it cannot keep up. It has a queue of writes before the log of each home that
 * it leads, and one before each ground range that those homes write to. All follow one rule ({@code Admission}):
 *
 * <ol>
 *   <li>A queue is <em>late</em> once its oldest write has waited 250 ms.
 *   <li>While nothing in a late queue finishes, a server has probably died. The queue takes every write for as long as
 *       one failure can last ({@code Failover}).
 *   <li>Once the queue moves again, each write that finishes earns credit for new ones, so that the wait settles at 500
 *       ms. A queue that keeps within that time, and has not refused a write lately, needs no credit.
 *   <li>For 8 s after a peer dies or begins to straggle, no queue refuses a write for being late, unless it was
 *       overloaded before. The same holds on a server that loads the ranges of an import.
 * </ol>
 *
 * <p>A prompt queue takes any burst, and a logged write can no longer be refused. So the writes of batches
 * also wait for room in a {@code Window} before they are logged.
 *
 * <p>Late queues may together fill only half of the server's memory for writes ({@code WriteBudget}).
 */
package dev.meander.server.home.admission;
