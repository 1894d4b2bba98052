/**
 * Real sockets, TLS and the event loop.
 *
 * <p>Each message is one frame ({@code FrameWriter}). A caller's first frame is a {@code Greeting} with its token and
 * its versions. The listener answers with the version that they agree on, which opens the link, or with a failure. A
 * frame of another version, with a wrong checksum or with no valid message gets a failure that says so, and the link
 * closes.
 */
package dev.meander.net;
