/**
 * Decides which of the clients' requests a thread serves, and when.
 *
 * <p><b>The problem.</b> A server that is sent more than it can do must not fall behind with its peers. If it does, leases
 * and leaders are lost, nothing succeeds, and clients send still more. Nor may it spend its time on answers that nobody awaits.
 *
 * <p><b>The invariant.</b> In each pass of a thread, all that peers have sent is dealt with, and clients get one bounded
 * slice. So a peer waits for one pass, which grows with what clients send only by the reading and refusing of it. What does not fit waits here, where its wait is known, and not in a
 * socket, where it is not.
 *
 * <ol>
 *   <li><b>A request waits unparsed.</b> Refusing it then costs little more than reading it. Otherwise a client that
 *       repeats each refused call could fill a thread with refusals alone.
 *   <li><b>Turns go by grant, then by range, then by link,</b> and each gets an equal share of the time ({@code FairQueue}).
 *       Otherwise whoever sends most would get most: one application, one crowd, or one client that has no window.
 *   <li><b>A request whose timeout has passed is refused at its turn.</b> Its client has stopped waiting.
 *   <li><b>Once a backlog has stood for 500 ms, so is one that has waited for 50 ms.</b> That is CoDel, for requests. The
 *       burst that follows a pause or a failure is served whole, and a lasting overload keeps a short queue.
 *   <li><b>When the queue's memory is full, the caller with the most in it loses its oldest.</b>
 * </ol>
 *
 * <p>Pings and cancellations never wait, so a client can tell a server that is late from one that is silent. Neither do an
 * operator's requests. Every refusal is answered, and says that nothing was done.
 */
package dev.meander.server.gate;
