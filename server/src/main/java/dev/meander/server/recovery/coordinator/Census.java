package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toCollection;

import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.RecoveryService;
import dev.meander.wire.Copy;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * What the servers that answer have said, at about one moment.
 *
 * @param cluster 0 if no server that answers is in one, or has set a folder of one aside
 * @param answers by node, without those that have been given up
 * @param joined the nodes among them that are in the cluster; the others are empty, and wait to be let in
 * @param silent the addresses that gave no answer
 */
record Census(long cluster, SortedMap<Long, Survey> answers, Set<Long> joined, Set<String> silent) {
    private static final long SURVEY_NANOS = RecoveryService.CONFIRM_NANOS + 2 * Session.SECOND;

    /** Takes one census after another, and finds the servers through each other. */
    static final class Taker {
        private final Session session;
        private final List<String> seeds;
        private final Set<String> introduced = new HashSet<>();
        private long cluster;

        Taker(Session session, List<String> seeds) {
            this.session = session;
            this.seeds = seeds;
        }

        /** With spans, the servers say all that they know of those keys. */
        CompletableFuture<Census> take(SpanSet spans) {
            Map<String, Message> replies = new TreeMap<>();
            return askNew(spans, replies).thenApply(_ -> {
                Census census = collect(replies);
                if (census.answers.isEmpty()) {
                    Message reply = requireNonNull(replies.get(seeds.getFirst()));
                    throw new RecoveryException(
                            Failure.Code.UNAVAILABLE,
                            "cannot reach the cluster: "
                                    + (reply.hasFailure()
                                            ? reply.getFailure().getMessage()
                                            : "its disks have been given up"));
                }
                return census;
            });
        }

        /** Who answers now, which may be nobody while all are setting their folders aside. */
        CompletableFuture<Collection<Survey>> rollCall() {
            Map<String, Message> replies = new TreeMap<>();
            return askNew(new SpanSet(), replies)
                    .thenApply(_ -> collect(replies).answers.values());
        }

        private CompletableFuture<Void> askNew(SpanSet spans, Map<String, Message> replies) {
            // A server that is gone may have come back empty at its old address.
            CompletableFuture<?>[] calls = Stream.concat(
                            seeds.stream(), session.map.servers().stream().map(Server::getAddress))
                    .distinct()
                    .filter(address -> !replies.containsKey(address))
                    .map(address -> ask(address, spans).thenAccept(reply -> replies.put(address, reply)))
                    .toArray(CompletableFuture[]::new);
            return calls.length == 0
                    ? completedFuture(null)
                    : CompletableFuture.allOf(calls).thenCompose(_ -> {
                        learnServers(replies);
                        return askNew(spans, replies);
                    });
        }

        /** Only a server that has just answered is waited for at length. */
        private CompletableFuture<Message> ask(String address, SpanSet spans) {
            RecoveryRequest.Survey.Builder survey =
                    RecoveryRequest.Survey.newBuilder().setWithServers(!introduced.contains(address));
            return session.call(address, request(survey), SURVEY_NANOS).thenCompose(reply -> {
                if (reply.hasFailure() || spans.isEmpty()) {
                    return completedFuture(reply);
                }
                spans.spans().forEach(span -> survey.addSpans(Wire.of(span)));
                return session.call(address, request(survey.setWithServers(true)), Session.DISK_NANOS);
            });
        }

        private static Message.Builder request(RecoveryRequest.Survey.Builder survey) {
            return Message.newBuilder().setRecovery(RecoveryRequest.newBuilder().setSurvey(survey));
        }

        private void learnServers(Map<String, Message> replies) {
            if (cluster == 0) {
                cluster = clusterOf(replies.values());
            }
            replies.forEach((address, reply) -> {
                Survey survey = reply.getRecoveryReply().getSurvey();
                if (reply.getCluster() == cluster && cluster != 0 && reply.hasRecoveryReply()) {
                    introduced.add(address);
                    survey.getMap().getServersList().forEach(session.map::learn);
                }
                survey.getFoldersList().stream()
                        .filter(folder -> folder.getCluster() == cluster)
                        .forEach(folder -> folder.getServersList().forEach(session.map::learn));
            });
        }

        /** That of the servers named or, if all are empty, of the folders that they have set aside. */
        private static long clusterOf(Collection<Message> replies) {
            List<Message> answers =
                    replies.stream().filter(Message::hasRecoveryReply).toList();
            Set<Long> clusters = answers.stream().map(Message::getCluster).collect(toCollection(TreeSet::new));
            clusters.remove(0L);
            if (clusters.isEmpty()) {
                answers.stream()
                        .flatMap(reply -> reply.getRecoveryReply().getSurvey().getFoldersList().stream())
                        .forEach(folder -> clusters.add(folder.getCluster()));
                clusters.remove(0L);
            }
            if (clusters.size() > 1) {
                throw new RecoveryException(
                        Failure.Code.INVALID,
                        "those servers, or their set-aside folders, belong to different clusters");
            }
            return clusters.isEmpty() ? 0 : clusters.iterator().next();
        }

        private Census collect(Map<String, Message> replies) {
            Census census = new Census(cluster, new TreeMap<>(), new TreeSet<>(), new TreeSet<>());
            replies.forEach((address, reply) -> {
                if (Wire.failureOf(reply).getCode() == Failure.Code.UNAUTHORIZED && seeds.contains(address)) {
                    throw new RecoveryException(
                            Failure.Code.UNAUTHORIZED,
                            "a recovery needs admin credentials: "
                                    + reply.getFailure().getMessage());
                }
                Survey survey = reply.getRecoveryReply().getSurvey();
                long node = survey.getSelf().getId();
                Server listed = session.map.server(node);
                if (!reply.hasRecoveryReply()) {
                    census.silent.add(address);
                } else if ((reply.getCluster() == cluster || reply.getCluster() == 0)
                        && (listed == null || listed.getState() != Server.State.GONE)) {
                    session.answersAt(node, address);
                    census.answers.put(node, survey);
                    if (reply.getCluster() != 0) {
                        census.joined.add(node);
                    }
                }
            });
            return census;
        }
    }

    /** Of this cluster, replicas and set-aside ones alike. */
    List<Copy> copies() {
        return answers.values().stream()
                .flatMap(survey -> survey.getCopiesList().stream())
                .filter(copy -> copy.getCluster() == cluster)
                .toList();
    }

    /** The replicas that lead their ranges with a majority behind them. */
    List<Copy> leaders() {
        return copies().stream().filter(Copy::getLeading).toList();
    }

    /** The highest of a setting over all servers. */
    int most(ToIntFunction<Survey> setting) {
        return answers.values().stream().mapToInt(setting).max().orElseThrow();
    }
}
