package dev.meander.server;

import dev.meander.protocol.Link;
import dev.meander.server.base.Services;
import dev.meander.wire.Message;

/**
 * Servers that run on copies of a cluster's disks have its ids, and go on calling the servers that were not copied. So
 * what only a server may ask is taken only from the address that the map lists for it. One that has moved is heard once
 * its greeting has changed the map.
 */
final class PeerAddressCheck {
    private PeerAddressCheck() {}

    /** On the loop, if the request is one that servers send each other. */
    static boolean isFromOne(Services services, Link link, Message request) {
        // The server that passes a step on has checked its sender, and does not name itself.
        boolean passed = request.getDropStep().getPassed();
        long sender = switch (request.getBodyCase()) {
            case PEER -> request.getPeer().getFrom();
            case STEP -> request.getStep().getSender();
            case DROP_STEP -> passed ? 0 : request.getDropStep().getSender();
            default -> 0;
        };
        if (sender == 0
                && !passed
                && !request.hasSnapshot()
                && !request.getControl().hasOrders()) {
            return false;
        }
        String caller = services.calls().callerOn(link);
        if (caller == null) {
            return false;
        }
        if (sender == 0) {
            return services.map().servers().stream()
                    .noneMatch(server -> server.getAddress().equals(caller));
        }
        String listed = services.addressOf(sender);
        return listed != null && !listed.equals(caller);
    }
}
