package dev.meander.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.meander.client.Grants;
import dev.meander.client.MeanderClient;
import dev.meander.net.Credentials;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.GrantLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code credentials}. */
final class GrantCommands {
    private GrantCommands() {}

    @Command(name = "grant", description = "Make a client's folder that is good only for some layers.")
    static final class Grant extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "What logs and metrics call its bearer.")
        private String name = "";

        @Option(names = "--layers", split = ",", paramLabel = "LAYER", description = "Exact names.")
        private List<String> layers = List.of();

        @Option(names = "--layer", paramLabel = "LAYER", description = "One more, whose name may hold commas.")
        private List<String> whole = List.of();

        @Option(
                names = "--allow",
                split = ",",
                required = true,
                paramLabel = "RIGHT",
                description = "Any of read, write and drop. None implies another.")
        private List<String> allowed = List.of();

        @Option(
                names = "--days",
                paramLabel = "N",
                description = "End it after so many days, unless it is renewed. Default: no end.")
        private double days;

        @Option(
                names = "--out",
                paramLabel = "DIR",
                description = "The new folder. Default: NAME, beside the admin folder.")
        private @Nullable Path out;

        @Override
        public Integer call() throws IOException {
            List<AccessGrant.Right> rights = allowed.stream().map(Grant::right).toList();
            Path admin = cluster.credentials()
                    .orElseThrow(() -> new IllegalArgumentException("give the admin folder with --credentials;"
                            + " a cluster without credentials lets everyone do everything, and can have no grants"));
            Path folder = out != null ? out : admin.toAbsolutePath().normalize().resolveSibling(name);
            if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
                throw new IllegalArgumentException(
                        folder + " exists, and credentials are never overwritten; remove it, or give --out");
            }
            try (MeanderClient client = cluster.connect()) {
                Grants grants = new Grants(client);
                String token = grants.grant(
                        name, Stream.concat(layers.stream(), whole.stream()).toList(), rights, term(days));
                try {
                    Credentials.createClient(folder, admin, token);
                } catch (IOException e) {
                    grants.revoke(name);
                    throw e;
                }
            }
            if (json) {
                terminal().printJson(ImmutableMap.of("name", name, "folder", folder.toString()));
            } else {
                terminal().print(folder.toString());
            }
            return Exit.OK;
        }

        private static AccessGrant.Right right(String word) {
            if (!List.of("read", "write", "drop").contains(word)) {
                throw new IllegalArgumentException("--allow takes read, write and drop, not '" + word + "'");
            }
            return AccessGrant.Right.valueOf(Ascii.toUpperCase(word));
        }
    }

    private static Duration term(double days) {
        checkArgument(days >= 0, "--days must be 0 or more");
        return Duration.ofSeconds((long)
                Math.ceil(Math.min(days, Integer.MAX_VALUE) * Duration.ofDays(1).toSeconds()));
    }

    /** Null if it has none. */
    private static @Nullable String end(AccessGrant grant) {
        return grant.getEndsS() == 0
                ? null
                : Instant.ofEpochSecond(grant.getEndsS()).toString();
    }

    /** It takes names, and no word for all: after a restore of disks, all would take in the revoked ones. */
    @Command(name = "renew", description = "Start a grant's time anew, with the same token.")
    static final class Renew extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The grant's.")
        private String name = "";

        @Option(
                names = "--days",
                paramLabel = "N",
                description = "From now on; 0 for no end. Default: as many as before.")
        private @Nullable Double days;

        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                AccessGrant grant = new Grants(client).renew(name, days == null ? null : term(days));
                if (json) {
                    terminal().printJson(Listing.fields(grant));
                } else {
                    terminal().print(name + (end(grant) == null ? " has no end." : " ends at " + end(grant) + "."));
                }
            }
            return Exit.OK;
        }
    }

    @Command(name = "revoke", description = "End a grant, on open connections too.")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The grant's.")
        private String name = "";

        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                List<String> silent = new Grants(client).revoke(name);
                if (!silent.isEmpty()) {
                    terminal()
                            .say(
                                    "Not heard from: " + String.join(", ", silent)
                                            + ". A server that is running, but cut off, may honour the token for another minute.");
                }
                terminal().say("Earlier disk snapshots still have this grant. If you restore them, revoke it again.");
                if (json) {
                    terminal().printJson(ImmutableMap.of("revoked", name, "silent", silent));
                } else {
                    terminal().print("Revoked " + name + ".");
                }
            }
            return Exit.OK;
        }
    }

    @Command(
            name = "limit",
            description =
                    "Bound what a grant may ask of the whole cluster. Limits that are not named stay, and 0 lifts one.")
    static final class Limit extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The grant's.")
        private String name = "";

        @Option(
                names = "--cpu-ms-per-s",
                paramLabel = "N",
                description = "The servers' time for its reads. 1000 is one core.")
        private @Nullable Integer cpuMillis;

        @Option(names = "--writes-per-s", paramLabel = "N", description = "Each write of a batch counts.")
        private @Nullable Integer writes;

        @Option(
                names = "--max-ranges",
                paramLabel = "N",
                description = "How many ranges the area of one search may meet.")
        private @Nullable Integer ranges;

        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                GrantLimits limits = new Grants(client).limit(name, next -> {
                    Optional.ofNullable(cpuMillis).ifPresent(next::setCpuMsPerS);
                    Optional.ofNullable(writes).ifPresent(next::setWritesPerS);
                    Optional.ofNullable(ranges).ifPresent(next::setMaxRanges);
                });
                if (json) {
                    terminal().printJson(ImmutableMap.of("name", name, "limits", byName(limits)));
                } else {
                    terminal().print(name + "\t" + (byName(limits).isEmpty() ? "no limits" : describe(limits)));
                }
            }
            return Exit.OK;
        }
    }

    /** Those that are set. */
    private static Map<String, Integer> byName(GrantLimits limits) {
        return Maps.filterValues(
                ImmutableMap.of(
                        "cpu_ms_per_s", limits.getCpuMsPerS(),
                        "writes_per_s", limits.getWritesPerS(),
                        "max_ranges", limits.getMaxRanges()),
                limit -> limit != 0);
    }

    private static String describe(GrantLimits limits) {
        return Joiner.on(',').withKeyValueSeparator('=').join(byName(limits));
    }

    @Command(name = "grants", description = "List the grants, with their rights, layers and limits.")
    static final class Listing extends ClientCommand {
        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                List<AccessGrant> grants = new Grants(client).list();
                List<AccessGrant> ended = new Grants(client).ended();
                if (json) {
                    terminal()
                            .printJson(Map.of(
                                    "grants",
                                    grants.stream()
                                            .map(grant -> fields(grant, ended.contains(grant)))
                                            .toList()));
                } else {
                    grants.forEach(grant -> terminal()
                            .print(grant.getName() + "\t" + String.join(",", rights(grant)) + "\t"
                                    + Terminal.visible(String.join(",", grant.getLayersList()))
                                    + (grant.hasLimits() ? "\t" + describe(grant.getLimits()) : "")
                                    + (end(grant) == null ? "" : "\tuntil " + end(grant))
                                    + (ended.contains(grant) ? "\tended" : "")));
                }
            }
            return Exit.OK;
        }

        private static Map<String, Object> fields(AccessGrant grant, boolean ended) {
            Map<String, Object> fields = fields(grant);
            if (ended) {
                fields.put("ended", true);
            }
            return fields;
        }

        private static Map<String, Object> fields(AccessGrant grant) {
            Map<String, Object> fields = new LinkedHashMap<>(ImmutableMap.of(
                    "name", grant.getName(), "allow", rights(grant), "layers", List.copyOf(grant.getLayersList())));
            Optional.ofNullable(end(grant)).ifPresent(end -> fields.put("until", end));
            fields.put("limits", byName(grant.getLimits()));
            return fields;
        }

        private static List<String> rights(AccessGrant grant) {
            return grant.getRightsList().stream()
                    .map(right -> Ascii.toLowerCase(right.name()))
                    .toList();
        }
    }
}
