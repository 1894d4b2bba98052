package dev.meander.bench;

import dev.meander.bench.report.Figures;
import dev.meander.bench.report.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Add up the files that the shards of one run wrote with --save.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE")
    private List<Path> files = List.of();

    @Option(names = "--from", paramLabel = "SECOND", description = "Leave out the seconds before this.")
    private int from;

    @Option(names = "--to", paramLabel = "SECOND", description = "Leave out the seconds from this on.")
    private int to = Integer.MAX_VALUE;

    @Option(names = "--timeline", description = "Print each second's figures too.")
    private boolean timeline;

    @Mixin
    private Output output = new Output();

    @Override
    public Integer call() throws IOException {
        Result result = Result.read(files.getFirst());
        for (Path file : files.subList(1, files.size())) {
            result = result.merge(Result.read(file));
        }
        result = result.between(from, to);
        Map<String, Object> figures = Figures.of(result);
        figures.put("shards", files.size());
        if (timeline) {
            figures.put("timeline", Figures.timeline(result, from));
        }
        output.print(figures);
        return Output.exitCode(result);
    }
}
