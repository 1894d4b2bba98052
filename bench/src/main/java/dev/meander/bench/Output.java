package dev.meander.bench;

import dev.meander.bench.report.Figures;
import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a command's figures and progress go. */
public final class Output {
    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    private CommandSpec command;

    @Option(names = "--json", description = "Print the figures as JSON.")
    private boolean json;

    /** A run fails on a wrong answer, or if nothing at all succeeded. Other errors are figures like the rest. */
    static int exitCode(Result result) {
        Tally total = result.total();
        return total.count(Tally.Count.WRONG) > 0 || (total.errors() > 0 && total.errors() == total.operations())
                ? 1
                : 0;
    }

    public void progress(String line) {
        command.commandLine().getErr().println(line);
        command.commandLine().getErr().flush();
    }

    public void print(Map<String, Object> figures) {
        Figures.print(figures, json, command.commandLine().getOut());
    }
}
