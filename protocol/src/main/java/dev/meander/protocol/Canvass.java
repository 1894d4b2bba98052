package dev.meander.protocol;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.meander.wire.Failure;
import dev.meander.wire.MapRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out which cluster some addresses mean, for a client or a server that has none yet. Any one of them may have
 * gone to a server of another cluster, so it asks several, and every address of a name counts for itself.
 *
 * <p>The cluster for which most of them answer wins. A cluster that has only ever had one server, which is what a
 * founder with an empty disk makes, loses to any other.
 */
public final class Canvass {
    /** So many that two strays among them are outvoted. */
    public static final int SAMPLE = 5;

    private static final long TIMEOUT_NANOS = 1_000_000_000;

    /**
     * What the addresses have said.
     *
     * @param cluster 0 if none answered, or the addresses disagree
     * @param doubtful the cluster has one server, and the silent addresses may be those of the cluster that is meant
     * @param answers by address; those from servers that are in no cluster name none
     * @param silent the addresses at which a server may have been missed
     * @param failure why there is no cluster, or why it is doubtful
     */
    public record Result(
            long cluster, boolean doubtful, Map<String, Message> answers, List<String> silent, Failure failure) {
        /** The addresses that answered for the cluster. */
        public List<String> members() {
            return cluster == 0 ? List.of() : addressesOf(cluster, answers);
        }
    }

    private final Calls calls;
    private final int most;
    private final Consumer<Result> then;
    private final Map<String, List<String>> bySeed = new LinkedHashMap<>();
    private final Set<String> unresolved = new LinkedHashSet<>();
    private final Set<String> asked = new HashSet<>();
    private final Map<String, Message> answers = new LinkedHashMap<>();
    private final Map<String, Failure> failures = new LinkedHashMap<>();
    private final Set<Long> lone = new HashSet<>();
    private int mapsAwaited;
    private boolean counted;

    private Canvass(Calls calls, int most, Consumer<Result> then) {
        this.calls = calls;
        this.most = most;
        this.then = then;
    }

    /** Asks up to {@code most} seeds, and as many addresses of each. The calls must name no cluster. */
    public static void run(Loop loop, Calls calls, List<String> seeds, int most, Consumer<Result> then) {
        Canvass canvass = new Canvass(calls, most, then);
        List<String> left = new ArrayList<>(seeds);
        while (!left.isEmpty() && canvass.unresolved.size() < most) {
            canvass.unresolved.add(left.remove(loop.random().nextInt(left.size())));
        }
        if (seeds.isEmpty()) {
            loop.execute(canvass::count);
        }
        List.copyOf(canvass.unresolved).forEach(seed -> calls.resolve(seed, found -> canvass.ask(seed, found)));
        if (!canvass.unresolved.isEmpty()) {
            loop.schedule(TIMEOUT_NANOS, canvass::giveUpLookups);
        }
    }

    private void giveUpLookups() {
        for (String seed : unresolved) {
            bySeed.put(seed, List.of(seed));
            asked.add(seed);
            failures.put(seed, Wire.failure(Failure.Code.NOT_SENT, seed + ": the name was not looked up in time"));
        }
        unresolved.clear();
        count();
    }

    private void ask(String seed, List<String> found) {
        if (counted || !unresolved.remove(seed)) {
            return;
        }
        List<String> addresses = found.subList(0, Math.min(most, found.size()));
        bySeed.put(seed, addresses);
        for (String address : addresses) {
            if (asked.add(address)) {
                Message.Builder ping = Message.newBuilder().setPing(Ping.getDefaultInstance());
                calls.call(address, ping, TIMEOUT_NANOS, reply -> heard(address, reply));
            }
        }
        count();
    }

    private void heard(String address, Message reply) {
        if (counted) {
            return;
        }
        if (reply.getCall() == 0) {
            failures.put(address, Wire.failureOf(reply));
        } else {
            answers.put(address, reply);
        }
        count();
    }

    private void count() {
        if (counted) {
            return;
        }
        List<Long> clusters = clusters();
        boolean majority = unresolved.isEmpty() && !clusters.isEmpty() && 2 * votes(clusters.get(0)) > asked.size();
        counted = majority || (unresolved.isEmpty() && answers.size() + failures.size() == asked.size());
        if (!counted) {
            return;
        }
        if (majority || clusters.isEmpty() || (clusters.size() == 1 && silent().isEmpty())) {
            decide();
        } else {
            mapsAwaited = clusters.size();
            clusters.forEach(this::askSize);
        }
    }

    private void askSize(long cluster) {
        String address = addressesOf(cluster, answers).get(0);
        Message.Builder request = Message.newBuilder().setMap(MapRequest.getDefaultInstance());
        calls.call(address, request, TIMEOUT_NANOS, reply -> {
            if (!reply.hasMapReply()) {
                answers.remove(address);
                failures.put(address, Wire.failureOf(reply));
            } else if (reply.getMapReply().getServersCount() <= 1
                    && !reply.getMapReply().getMore()) {
                lone.add(cluster);
            }
            if (--mapsAwaited == 0) {
                decide();
            }
        });
    }

    private void decide() {
        List<Long> clusters = new ArrayList<>(clusters());
        if (!lone.containsAll(clusters)) {
            clusters.removeAll(lone);
        }
        long cluster = 0;
        boolean doubtful = false;
        Failure failure = Failure.getDefaultInstance();
        if (clusters.isEmpty()) {
            failure = whyNone();
            // An address may lead to another server next time, as that of a load balancer does.
            answers.keySet().forEach(calls::disconnect);
        } else if (clusters.size() > 1 && votes(clusters.get(0)) == votes(clusters.get(1))) {
            failure = unavailable("the addresses belong to different clusters: "
                    + clusters.stream()
                            .map(each ->
                                    String.join(", ", addressesOf(each, answers)) + " to " + Long.toHexString(each))
                            .collect(joining("; ")));
        } else {
            cluster = clusters.get(0);
            doubtful = lone.contains(cluster) && !silent().isEmpty();
        }
        if (doubtful) {
            failure = unavailable(
                    "%s is a cluster of one server, which %s may not belong to; if it is meant, name it alone"
                            .formatted(addressesOf(cluster, answers).get(0), String.join(", ", silent())));
        }
        then.accept(new Result(cluster, doubtful, Collections.unmodifiableMap(answers), silent(), failure));
    }

    private Failure whyNone() {
        List<String> reasons = new ArrayList<>();
        answers.forEach((address, reply) ->
                reasons.add(address + ": " + reply.getFailure().getMessage()));
        for (Failure failure : failures.values()) {
            if (failure.getCode() == Failure.Code.UNAUTHORIZED) {
                return failure;
            }
            reasons.add(failure.getMessage());
        }
        return unavailable(reasons.stream().limit(SAMPLE).collect(joining("; ")));
    }

    /** A server may listen on only one of IPv4 and IPv6, so a name has answered once all its addresses of either have. */
    private List<String> silent() {
        return bySeed.values().stream()
                .filter(addresses ->
                        addresses.stream().collect(partitioningBy(address -> address.startsWith("["))).values().stream()
                                .noneMatch(family ->
                                        !family.isEmpty() && answers.keySet().containsAll(family)))
                .flatMap(List::stream)
                .filter(address -> !answers.containsKey(address))
                .toList();
    }

    /** Those with the most votes come first. */
    private List<Long> clusters() {
        return answers.values().stream()
                .map(Message::getCluster)
                .filter(cluster -> cluster != 0)
                .distinct()
                .sorted(Comparator.comparingInt(this::votes).reversed())
                .toList();
    }

    private int votes(long cluster) {
        return addressesOf(cluster, answers).size();
    }

    private static List<String> addressesOf(long cluster, Map<String, Message> answers) {
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().getCluster() == cluster)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Failure unavailable(String message) {
        return Wire.failure(Failure.Code.UNAVAILABLE, message);
    }
}
