package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import dev.meander.bench.BenchCommand;
import dev.meander.check.CheckCommand;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Text;
import dev.meander.gateway.json.Json;
import dev.meander.launch.GatewayProcess;
import dev.meander.launch.LaunchException;
import dev.meander.launch.Messages;
import dev.meander.launch.PrepareCommand;
import dev.meander.launch.ServerProcess;
import dev.meander.protocol.Protocol;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.security.Security;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code meander} command. */
@Command(
        name = "meander",
        description = "A distributed store for items that have a place. To see it work: meander demo",
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nIn a checkout, also: test, lint, release. Any command explains itself with --help.",
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            ItemCommands.Put.class,
            ItemCommands.Patch.class,
            ItemCommands.Get.class,
            ItemCommands.Delete.class,
            SearchCommands.Near.class,
            SearchCommands.Box.class,
            SearchCommands.Within.class,
            SearchCommands.Along.class,
            ContainingCommand.class,
            ChangesCommand.class,
            WatchCommands.OfArea.class,
            WatchCommands.OfFences.class,
            LayerCommands.Layers.class,
            LayerCommands.Drop.class,
            LayerCommands.Policy.class,
            IndexCommands.class,
            IndexCommands.Find.class,
            ImportCommand.class,
            ExportCommand.class,
            BackupCommands.Save.class,
            BackupCommands.Load.class,
            ArchiveCommand.class,
            ReadersCommand.class,
            MirrorCommands.Run.class,
            MirrorCommands.Promote.class,
            StatusCommand.class,
            DrainCommand.class,
            UpgradeCommand.class,
            ExpireCommand.class,
            VouchCommand.class,
            SnapshotCommand.class,
            RecoverCommand.class,
            ServerProcess.class,
            GatewayProcess.class,
            PrepareCommand.class,
            CredentialsCommand.class,
            BenchCommand.class,
            CheckCommand.class
        })
public final class Main {
    final Terminal terminal;

    private Main(Terminal terminal) {
        this.terminal = terminal;
    }

    public static void main(String[] args) {
        forgetAddressesSoon();

        System.exit(run(new Terminal(System.in, new StandardOutput(), System.err, Terminal.isWatched()), args));
    }

    /**
     * Java keeps a host name's address for 30 s, and a failed lookup for 10 s, but a restarted pod has a new address under
     * its old name. No JVM flag overrides the second. This must come before the first lookup.
     */
    static void forgetAddressesSoon() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    static int run(Terminal terminal, String... args) {
        for (String arg : args) {
            // Java puts this for bytes that it cannot decode, which would make two names one.
            if (arg.indexOf('\uFFFD') >= 0) {
                terminal.say("meander: the argument \"" + Terminal.visible(arg) + "\" is not valid "
                        + System.getProperty("native.encoding") + ", or holds the replacement character U+FFFD");
                return Exit.INVALID;
            }
        }
        Main main = new Main(terminal);
        CommandLine line = main.commandLineFor(args)
                // An id or a value may begin with @, and one that begins with -h or -l must not pass for that option.
                .setExpandAtFiles(false)
                .setPosixClusteredShortOptionsAllowed(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Double.class, Main::decimal)
                .registerConverter(double.class, Main::decimal)
                .registerConverter(OffsetDateTime.class, Main::time)
                .setOut(new PrintWriter(terminal.out(), true, UTF_8))
                .setErr(new PrintWriter(terminal.err(), true, UTF_8))
                .setExecutionStrategy(parsed -> {
                    parsed.asCommandLineList().forEach(command -> refuseSwallowedOptions(command, List.of(args)));
                    return new CommandLine.RunLast().execute(parsed);
                })
                .setParameterExceptionHandler((wrong, _) -> main.misused(wrong))
                .setExecutionExceptionHandler((failure, _, parsed) -> main.failed(failure, parsed));
        addHelp(line);
        allowDashedValues(line);
        line.getCommandSpec()
                .version(
                        "meander " + Protocol.RELEASE,
                        "Has " + Protocol.SERVERS.versions + " of " + Protocol.SERVERS.label
                                + " (the cluster version), and " + Protocol.CLIENT.versions + " of "
                                + Protocol.CLIENT.label + ".")
                .addOption(OptionSpec.builder("--version")
                        .versionHelp(true)
                        .description("Show the version.")
                        .build());
        int status = line.execute(args.length == 0 ? new String[] {"--help"} : args);
        try {
            terminal.flush();
            return status;
        } catch (UncheckedIOException e) {
            return status == Exit.OK ? main.failed(e, line.getParseResult()) : status;
        }
    }

    /** Describing every command takes longer than most take to run, so one that is named comes alone. */
    private CommandLine commandLineFor(String[] args) {
        Command root = Main.class.getAnnotation(Command.class);
        for (Class<?> command : root.subcommands()) {
            if (args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0])) {
                return new CommandLine(CommandSpec.wrapWithoutInspection(this).name(root.name()))
                        .addSubcommand(command);
            }
        }
        return new CommandLine(this);
    }

    /** Java's own reading would take 30d for 30. */
    private static double decimal(String text) {
        double number = Text.decimal(text.strip());
        if (Double.isNaN(number)) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a decimal number");
        }
        return number;
    }

    private static OffsetDateTime time(String text) {
        try {
            // RFC 3339 allows a space, which is what `date --rfc-3339` prints.
            return OffsetDateTime.parse(text.strip().replace(' ', 'T'));
        } catch (DateTimeParseException e) {
            throw new CommandLine.TypeConversionException(
                    "'" + text + "' is no RFC 3339 time, such as 2027-01-10T14:04:00Z or 2027-01-10T15:04:00+01:00");
        }
    }

    /** Otherwise picocli refuses each value that begins like a short option, as in {@code --order=-height}. It needs that test to end an optional value. */
    private static void allowDashedValues(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        spec.parser()
                .allowOptionsAsOptionParameters(spec.options().stream()
                        .allMatch(
                                option -> option.arity().min() == option.arity().max()));
        command.getSubcommands().values().forEach(Main::allowDashedValues);
    }

    /** In {@code --order --json} a value is missing. Only after {@code =} can an option's name be one. */
    private static void refuseSwallowedOptions(CommandLine command, List<String> args) {
        for (OptionSpec option : command.getParseResult().matchedOptions()) {
            for (String value : option.originalStringValues()) {
                if (command.getCommandSpec().optionsMap().containsKey(value.split("=", 2)[0])
                        && Stream.of(option.names())
                                .anyMatch(name -> Collections.indexOfSubList(args, List.of(name, value)) >= 0)) {
                    throw new ParameterException(
                            command,
                            "Expected parameter for option '" + option.longestName() + "' but found '" + value + "'");
                }
            }
        }
    }

    private static void addHelp(CommandLine command) {
        if (command.getCommandSpec().findOption("--help") == null) {
            command.getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Show this help.")
                            .build());
        }
        command.getCommandSpec()
                .usageMessage()
                .abbreviateSynopsis(true)
                .width(100)
                .longOptionsMaxWidth(28);
        command.getSubcommands().values().forEach(Main::addHelp);
    }

    private int misused(ParameterException wrong) {
        CommandLine command = wrong.getCommandLine();
        terminal.say("meander: " + Terminal.visible(Messages.of(wrong)));
        if (!UnmatchedArgumentException.printSuggestions(wrong, command.getErr())) {
            terminal.say("Usage: " + command.getHelp().synopsis(0).strip());
        }
        terminal.say("For more: " + command.getCommandSpec().qualifiedName() + " --help");
        return Exit.INVALID;
    }

    private int failed(Throwable thrown, ParseResult parsed) {
        Throwable failure =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        Throwable root = Throwables.getRootCause(failure);
        if (root instanceof IOException && "Broken pipe".equals(root.getMessage())) {
            // The reader, such as head, has had enough.
            return Exit.FAILED;
        }
        // Later lines are indented, so that a line break in a user's text starts no message of its own.
        terminal.say(Messages.of(failure).lines().map(Terminal::visible).collect(joining("\n  ", "meander: ", "")));
        if (failure instanceof MeanderException refusal) {
            explain(refusal, parsed.asCommandLineList().getLast().getCommand());
            return Exit.of(refusal.code());
        }
        if (failure instanceof IllegalArgumentException) {
            return Exit.INVALID;
        }
        if (!(failure instanceof LaunchException || root instanceof IOException)) {
            failure.printStackTrace(terminal.err());
        }
        return Exit.FAILED;
    }

    private void explain(MeanderException refusal, Object command) {
        if (!(command instanceof ClientCommand failed)) {
            return;
        }
        if (failed.json) {
            terminal.print(Json.error(refusal));
        }
        if (refusal.code() == ErrorCode.UNAVAILABLE) {
            failed.cluster
                    .local()
                    .filter(local -> local.names().stream()
                            .allMatch(name -> local.process(name).isEmpty()))
                    .ifPresent(local -> terminal.say(
                            "The cluster is not running. To start it: meander cluster start --dir " + local.dir()));
        }
    }
}
