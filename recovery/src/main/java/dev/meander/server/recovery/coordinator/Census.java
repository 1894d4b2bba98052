package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toCollection;

import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.RecoveryService;
import dev.meander.wire.Copy;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.Losses;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/**
 * What the servers that answer have said, at about one moment.
 *
 * @param cluster 0 if no server that answers is in one, or has set a folder of one aside
 * @param answers by node, without those that have been given up
 * @param returned by node, those that have been given up and have yet to set their folders aside
 * @param joined the nodes among {@code answers} that are in the cluster; the others are empty, and wait to be let in
 * @param silent the addresses that gave no answer
 */
record Census(
        long cluster,
        SortedMap<Long, Survey> answers,
        SortedMap<Long, Survey> returned,
        Set<Long> joined,
        Set<String> silent) {
    private static final long SURVEY_NANOS = RecoveryService.CONFIRM_NANOS + 2 * Session.SECOND;

    /** Takes one census after another, and finds the servers through each other. */
    static final class Taker {
        private final Session session;
        private final List<String> seeds;
        private final long expected;
        private final Set<String> introduced = new HashSet<>();
        /** All that anybody has given, and not only each server's newest: a copy of its disk may run at another. */
        private final Set<String> addresses = new LinkedHashSet<>();
        /** The servers that have answered in this run, by the address that they advertise. */
        private final Map<String, String> names = new TreeMap<>();

        private final Set<Long> holders = new HashSet<>();
        private long cluster;
        private int version;
        private Losses losses = Losses.getDefaultInstance();

        Taker(Session session, List<String> seeds, long expected) {
            this.expected = expected;
            this.session = session;
            this.seeds = seeds;
            addresses.addAll(seeds);
        }

        /** A name may stand for several servers, and nobody else may know of the empty ones. */
        CompletableFuture<Void> resolveSeeds() {
            return session.each(seeds, seed -> session.resolve(seed).thenAccept(addresses::addAll));
        }

        /** The highest cluster version that a server or a set-aside folder has shown. */
        int version() {
            return version;
        }

        /** The newest that a server has saved. */
        Losses losses() {
            return losses;
        }

        /** Whether the node has answered in this run, with some replica. */
        boolean hasShownReplicas(long node) {
            return holders.contains(node);
        }

        /** The names of the servers that have answered in this run, and are not among these. */
        List<String> missingFrom(Collection<Survey> answers) {
            Map<String, String> missing = new TreeMap<>(names);
            answers.forEach(answer -> missing.remove(answer.getSelf().getAddress()));
            return List.copyOf(missing.values());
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
            session.map.servers().forEach(server -> addresses.add(server.getAddress()));
            CompletableFuture<?>[] calls = addresses.stream()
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
            if (cluster != 0 && expected != 0 && cluster != expected) {
                throw new RecoveryException(
                        Failure.Code.UNAVAILABLE, "the servers at those addresses belong to another cluster");
            }
            replies.forEach((address, reply) -> {
                Survey survey = reply.getRecoveryReply().getSurvey();
                if (reply.getCluster() == cluster && cluster != 0 && reply.hasRecoveryReply()) {
                    introduced.add(address);
                    learn(survey.getMap().getServersList(), reply.getVersion());
                }
                survey.getFoldersList().stream()
                        .filter(folder -> folder.getCluster() == cluster)
                        .forEach(folder -> learn(folder.getServersList(), folder.getVersion()));
            });
        }

        private void learn(List<Server> servers, int used) {
            version = Math.max(version, used);
            for (Server server : servers) {
                session.map.learn(server);
                addresses.add(server.getAddress());
            }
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
            Census census = new Census(cluster, new TreeMap<>(), new TreeMap<>(), new TreeSet<>(), new TreeSet<>());
            replies.forEach((address, reply) -> {
                if (Wire.failureOf(reply).getCode() == Failure.Code.UNAUTHORIZED && seeds.contains(address)) {
                    throw new RecoveryException(
                            Failure.Code.UNAUTHORIZED,
                            "a recovery needs admin credentials: "
                                    + reply.getFailure().getMessage());
                }
                if (reply.hasFailure()
                        && reply.getCall() != 0
                        && (reply.getCluster() == cluster || seeds.contains(address))) {
                    // It runs, and must not be taken for lost.
                    throw new RecoveryException(
                            Failure.Code.INVALID,
                            address + " refuses: " + reply.getFailure().getMessage());
                }
                if (!reply.hasRecoveryReply()) {
                    census.silent.add(address);
                } else if (reply.getCluster() == cluster || reply.getCluster() == 0) {
                    count(address, reply, census);
                }
            });
            return census;
        }

        private void count(String address, Message reply, Census census) {
            Survey survey = reply.getRecoveryReply().getSurvey();
            Server self = survey.getSelf();
            Server listed = session.map.server(self.getId());
            boolean gone = listed != null && listed.getState() == Server.State.GONE;
            Survey twin = (gone ? census.returned : census.answers).put(self.getId(), survey);
            if (twin != null && !twin.getSelf().getAddress().equals(self.getAddress())) {
                throw new RecoveryException(
                        Failure.Code.INVALID,
                        ("the servers at %s and %s run on copies of one disk, that of %s. Stop the one that does not"
                                        + " belong, or keep the two clusters from reaching each other")
                                .formatted(twin.getSelf().getAddress(), self.getAddress(), self.getName()));
            }
            session.answersAt(self.getId(), address);
            if (survey.getLosses().getCluster() == cluster && survey.getLosses().getSerial() > losses.getSerial()) {
                losses = survey.getLosses();
            }
            names.put(self.getAddress(), self.getName());
            if (survey.getCopiesList().stream()
                    .anyMatch(copy -> copy.getFolder().isEmpty())) {
                holders.add(self.getId());
            }
            if (!gone && reply.getCluster() != 0) {
                census.joined.add(self.getId());
            }
        }
    }

    /** Those that have been given up too. */
    SortedMap<Long, Survey> everyone() {
        SortedMap<Long, Survey> all = new TreeMap<>(answers);
        all.putAll(returned);
        return all;
    }

    /** Of this cluster, replicas and set-aside ones alike. */
    List<Copy> copies() {
        return everyone().values().stream()
                .flatMap(survey -> survey.getCopiesList().stream())
                .filter(copy -> copy.getCluster() == cluster)
                .toList();
    }

    /** The replicas that lead their ranges with a majority behind them. */
    List<Copy> leaders() {
        return copies().stream()
                .filter(copy -> copy.getLeading() && answers.containsKey(copy.getNode()))
                .toList();
    }

    /** Whether a disk in use, or one with a copy of the keys that were surveyed, is known to have gone back in time. */
    boolean hasOldDisks() {
        return everyone().values().stream()
                .anyMatch(server -> server.getDisk().getVerdict() == DiskState.Verdict.OUTDATED
                        || server.getDisk().getAmongOldCopies()
                        || server.getCopiesList().stream()
                                .anyMatch(
                                        copy -> server.getRestoredFoldersList().contains(copy.getFolder())));
    }

    /** The highest of a setting over all servers. */
    int most(ToIntFunction<Survey> setting) {
        return answers.values().stream().mapToInt(setting).max().orElseThrow();
    }
}
