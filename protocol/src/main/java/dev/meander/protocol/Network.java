package dev.meander.protocol;

/** Makes links. Addresses are {@code host:port}. */
public interface Network {
    /** Nothing may be sent on the link before it has opened. */
    Link connect(String address, Link.Handler handler);

    /** Throws if the address cannot be bound. */
    void listen(String address, Link.Handler handler);
}
