package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;

import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import java.util.List;

/** What clients send to set up and check a connection. */
final class SessionCommands {
    /** The Redis whose GEO commands these are. Clients choose what to send by it. */
    private static final String REDIS_VERSION = "7.0.0";

    private static final Reply WRONG_TOKEN = out -> out.error("WRONGPASS the password is not a token of this cluster");

    private SessionCommands() {}

    static Reply hello(RespConnection connection, Arguments arguments) {
        long version = arguments.remaining() > 0 ? arguments.integer() : connection.resp3 ? 3 : 2;
        if (version != 2 && version != 3) {
            return out -> out.error("NOPROTO unsupported protocol version");
        }
        String name = connection.name;
        while (arguments.remaining() > 0) {
            if (arguments.skip("auth")) {
                if (!logIn(connection, arguments, true)) {
                    return WRONG_TOKEN;
                }
            } else if (arguments.skip("setname")) {
                name = name(arguments);
            } else {
                throw Arguments.syntaxError();
            }
        }
        if (!connection.isLoggedIn()) {
            return out -> out.error("NOAUTH send HELLO 3 AUTH default TOKEN, or AUTH TOKEN first");
        }
        connection.name = name;
        connection.resp3 = version == 3;
        return out -> {
            out.map(7);
            List.of("server", "redis", "version", REDIS_VERSION, "proto").forEach(out::bulk);
            out.integer(version);
            out.bulk("id");
            out.integer(connection.id);
            List.of("mode", "standalone", "role", "master", "modules").forEach(out::bulk);
            out.array(0);
        };
    }

    static Reply auth(RespConnection connection, Arguments arguments) {
        return logIn(connection, arguments, arguments.remaining() == 2) ? Reply.OK : WRONG_TOKEN;
    }

    static Reply quit(RespConnection connection, Arguments unused) {
        connection.quit();
        return Reply.OK;
    }

    static Reply ping(RespConnection unused, Arguments arguments) {
        return arguments.remaining() == 0 ? out -> out.status("PONG") : out -> out.bulk(arguments.bytes());
    }

    static Reply info(RespConnection unusedConnection, Arguments unusedSections) {
        String text = """
                # Server
                server_name:meander
                redis_version:%s
                redis_mode:standalone

                # Persistence
                loading:0

                # Replication
                role:master

                # Cluster
                cluster_enabled:0
                """.formatted(REDIS_VERSION).replace("\n", "\r\n");
        return out -> out.verbatim(text);
    }

    static Reply select(RespConnection unused, Arguments arguments) {
        if (arguments.integer() != 0) {
            throw invalid("DB index is out of range: Meander has only database 0, so keep data apart by key");
        }
        return Reply.OK;
    }

    static Reply client(RespConnection connection, Arguments arguments) {
        String name = connection.name;
        String subcommand = arguments.word();
        return switch (subcommand) {
            case "setname" -> {
                connection.name = name(arguments);
                yield Reply.OK;
            }
            case "getname" -> name.isEmpty() ? ReplyWriter::noString : out -> out.bulk(name);
            case "id" -> Reply.of(connection.id);
            case "info" ->
                out -> out.verbatim(
                        "id=" + connection.id + " name=" + name + " db=0 resp=" + (out.resp3() ? 3 : 2) + "\n");
            case "setinfo", "no-evict", "no-touch" -> Reply.OK;
            default ->
                throw invalid("unknown subcommand " + Errors.quote(subcommand)
                        + ": Meander's CLIENT takes SETNAME, GETNAME, ID, INFO and SETINFO");
        };
    }

    /** The user name is ignored, since a token says all. A wrong token leaves the connection as it was. */
    private static boolean logIn(RespConnection connection, Arguments arguments, boolean withUser) {
        if (withUser) {
            arguments.bytes();
        }
        GuardedClient client =
                connection.worker.backend().logIn(arguments.text(), connection.channel, connection.requestId);
        if (client != null) {
            connection.loggedIn = client;
        }
        return client != null;
    }

    private static String name(Arguments arguments) {
        String name = arguments.text();
        if (!name.matches("[!-~]{0,256}")) {
            throw invalid("a client's name is up to 256 ASCII characters, without spaces or line breaks");
        }
        return name;
    }
}
