package dev.meander.cli;

import com.google.common.collect.Maps;
import dev.meander.net.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credentials",
        description = "Make the certificates and tokens of a cluster beyond loopback.",
        subcommands = {
            GrantCommands.Grant.class,
            GrantCommands.Renew.class,
            GrantCommands.Limit.class,
            GrantCommands.Revoke.class,
            GrantCommands.Listing.class
        })
final class CredentialsCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = "A new folder to hold them.")
    private @Nullable Path given;

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "NAME",
            description = "A name or address by which HTTP and Redis clients will reach a gateway.")
    private List<String> hosts = List.of();

    @Option(
            names = "--replace",
            paramLabel = "NODE_DIR",
            description = "The node folder in use now. Also makes the stages for changing over without a stop.")
    private @Nullable Path replaced;

    @Override
    public Integer call() throws IOException {
        Path dir = given;
        if (dir == null) {
            throw new IllegalArgumentException(
                    "give a new folder for the credentials, or grant, limit, revoke or grants");
        }
        if (replaced == null) {
            Credentials.create(dir, hosts);
        } else {
            Credentials.createReplacing(replaced, dir, hosts);
            terminal().say("""
                    To change over, finish each step before the next, and restart servers one at a time:
                      1. Restart servers and gateways with %1$s/1/node.
                      2. Give clients %1$s/2/read, write or admin.
                      3. Restart servers and gateways with %1$s/2/node.
                      4. Restart servers and gateways with %1$s/node. The old credentials are then refused.
                      5. Give clients %1$s/read, write or admin.
                    """.formatted(dir));
        }
        Table table = new Table(2, "FOLDER", "GIVE IT WITH --credentials TO");
        table.add(dir.resolve("node").toString(), "servers and gateways");
        table.add(dir.resolve("admin").toString(), "operators, who may also drain servers");
        table.add(dir.resolve("write").toString(), "clients that write and read");
        table.add(dir.resolve("read").toString(), "clients that only read");
        if (json) {
            terminal()
                    .printJson(Maps.toMap(
                            List.of("node", "admin", "write", "read"),
                            role -> dir.resolve(role).toString()));
        } else {
            table.lines().forEach(terminal()::print);
        }
        return Exit.OK;
    }
}
