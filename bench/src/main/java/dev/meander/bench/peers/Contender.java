package dev.meander.bench.peers;

import dev.meander.geo.Position;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/** A running system that holds the data, and one way of talking to it. */
interface Contender {
    /** A circle of one layer; {@code limit} is 0, or asks for the nearest so many. Above 0, {@code battery} is the least that an item of the fleet must have. */
    record Ask(String layer, Position centre, double radiusMeters, int limit, int battery) {}

    /** A row of an answer. The value is empty unless values are compared. */
    record Spot(String id, double lat, double lon, String value) {
        Spot(String id, double lat, double lon) {
            this(id, lat, lon, "");
        }
    }

    /** One thread's line to the system. Everything in a call is sent before any reply is awaited. */
    interface Session extends AutoCloseable {
        /** Receives every answer whole, and returns how many items they held. */
        long count(List<Ask> asks) throws IOException, SQLException;

        void find(Ask ask, Consumer<Spot> found) throws IOException, SQLException;

        @Override
        void close() throws SQLException;
    }

    String name();

    /** How far its idea of a position or a distance may be from the truth. */
    double toleranceMeters();

    /** Those whose CPU time counts as the server's. */
    List<ProcessHandle> processes();

    Session open() throws SQLException;
}
