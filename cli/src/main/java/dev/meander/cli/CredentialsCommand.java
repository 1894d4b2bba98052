package dev.meander.cli;

import com.google.common.collect.Maps;
import dev.meander.net.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "credentials", description = "Make the certificates and tokens of a cluster beyond loopback.")
final class CredentialsCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", description = "A new folder to hold them.")
    private Path dir = Path.of("");

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "NAME",
            description = "A name or address by which HTTP and Redis clients will reach a gateway.")
    private List<String> hosts = List.of();

    @Override
    public Integer call() throws IOException {
        Credentials.create(dir, hosts);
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
