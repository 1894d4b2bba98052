package dev.meander.server.cluster;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Sorts the links that calls go around by their likely cause: a server that stalls, or else the link itself. */
final class Detours {
    /** @param stalled as {@link Stalls#share} */
    record End(String name, double stalled) {}

    static final End CLIENTS = new End("some clients", 0);

    private final Set<String> stallingServers = new LinkedHashSet<>();
    private final Set<String> brokenLinks = new LinkedHashSet<>();
    private final Set<String> clientsLinks = new LinkedHashSet<>();

    void add(End from, End to) {
        End worse = from.stalled > to.stalled ? from : to;
        if (worse.stalled >= Stalls.NOTABLE) {
            stallingServers.add(worse.name);
        } else {
            (from.equals(CLIENTS) ? clientsLinks : brokenLinks).add(from.name + " to " + to.name);
        }
    }

    List<String> stallingServers() {
        return List.copyOf(stallingServers);
    }

    /** These rest on the clients' word alone. */
    List<String> clientsLinks() {
        return List.copyOf(clientsLinks);
    }

    /** Between servers. */
    List<String> brokenLinks() {
        return List.copyOf(brokenLinks);
    }
}
