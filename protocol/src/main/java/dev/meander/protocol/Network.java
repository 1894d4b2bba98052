package dev.meander.protocol;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Makes links. Addresses are {@code host:port}. */
public interface Network {
    /** Nothing may be sent on the link before it has opened. */
    Link connect(String address, Link.Handler handler);

    /**
     * Tells the loop, later or at once, an address for each server that a name may stand for, in random order. A name
     * with only one, or none, is given as it is.
     */
    default void resolve(String address, Consumer<List<String>> then) {
        then.accept(List.of(address));
    }

    /** This network, dialling <em>read links</em>: those carry only queries, fetches and pings. */
    default Network forReads() {
        return this;
    }

    /** The grants whose tokens it admits when it listens. The listener keeps them current. */
    default AccessGrants grants() {
        return new AccessGrants();
    }

    /** Throws if the address cannot be bound. */
    void listen(String address, Link.Handler handler);

    /**
     * Also shares out the read links that it accepts among up to so many threads of their own, if this network has
     * threads. Each is started when it gets its first link, and has the same clock as the caller's loop.
     *
     * @param readHandler makes the handler of all links of one such thread; called on the caller's loop
     */
    default void listen(
            String address, Link.Handler handler, int readThreads, Function<Loop, Link.Handler> readHandler) {
        listen(address, handler);
    }
}
