package dev.tercet.cli;

import dev.tercet.client.TercetClient;
import dev.tercet.workload.Census;
import dev.tercet.workload.History;
import dev.tercet.workload.HistoryCheck;
import dev.tercet.workload.Verdict;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = {
            "Recount independently, and compare.",
            "Given record files, it checks a running cluster's counts for the graph and for every subscriber."
                    + " Given load histories, it checks every recorded answer, and that T never went backward."
                    + " Either way the files must cover all that the cluster has saved."
                    + " Retention and erasures are checked only from histories, if the driver had an operator's token."
        })
final class VerifyCommand implements Callable<Integer> {
    private static final int PIECE_RECORDS = 1 << 16;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "Load histories (*" + History.SUFFIX + "); or record files, or folders of *.bin.")
    private List<Path> files;

    @Option(
            names = "--depth",
            paramLabel = "DEPTH",
            description =
                    "For histories: full, sample (the watched subscribers only, at any size), or by default full if it fits in memory.")
    private HistoryCheck.Depth depth = HistoryCheck.Depth.AUTO;

    // This checks subscribers whom no analyst has watched. It is off because it needs the running cluster, and takes
    // longer as the graph grows. Turn it on if only a sample can be recounted (journal/workloads.md).
    @Option(
            names = "--everyone",
            description =
                    "For histories: also ask the running cluster about every subscriber. After a sample, their counts are added up.")
    private boolean everyone;

    @Option(
            names = "--clock-error-ms",
            paramLabel = "MS",
            converter = Span.Millis.class,
            description = "How far apart the drivers' clocks may be. Default: 0.")
    private long clockErrorMs;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        Verdict verdict = files.stream().anyMatch(file -> file.toString().endsWith(History.SUFFIX))
                ? new HistoryCheck(read(files), depth).run(clockErrorMs, everyone ? target.client() : null)
                : checkRecords(target.client());
        output.print(verdict, () -> LoadText.verdict(verdict));
        return (verdict.ok() ? Exit.DONE : Exit.FAILED).code();
    }

    static List<History> read(List<Path> files) throws IOException {
        List<History> histories = new ArrayList<>();
        for (Path file : files) {
            histories.add(History.read(file));
        }
        return histories;
    }

    private Verdict checkRecords(TercetClient cluster) throws IOException {
        List<long[]> pieces = new ArrayList<>();
        LongBuffer piece = LongBuffer.allocate(2 * PIECE_RECORDS);
        for (Path file : recordFiles()) {
            RecordFile.read(file.toString(), null, (first, second) -> {
                if (!piece.put(first).put(second).hasRemaining()) {
                    pieces.add(piece.clear().array().clone());
                }
            });
        }
        pieces.add(Arrays.copyOf(piece.array(), piece.position()));
        return Census.check(pieces, cluster);
    }

    private List<Path> recordFiles() throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path file : files) {
            try (Stream<Path> inside = Files.isDirectory(file)
                    ? Files.list(file).filter(path -> path.toString().endsWith(".bin"))
                    : Stream.of(file)) {
                inside.forEach(found::add);
            }
        }
        return found;
    }
}
