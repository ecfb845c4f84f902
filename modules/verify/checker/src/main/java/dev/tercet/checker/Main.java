package dev.tercet.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The command line of bin/checker. */
public final class Main {
    private static final String USAGE = """
            checker record CLUSTER_JSON HISTORY [--seconds 60] [--rate 100000] [--analysts 40] [--sites A,B]
                                                [--seed 1] [--patience-s 300] [--erasures N]
                Loads an empty cluster. To record from several machines, give each its own --sites, and all the
                same seed, rate and analysts, which are totals.
                With --erasures, even 0, edges may leave: by that many erasures of hubs, and by retention.
            checker judge HISTORY... [--faults FILE] [--clock-error-ms 0]
                Exits with 1 if a promise is broken. FILE has a line "KIND TARGETS FROM_MS UNTIL_MS" for each
                fault, spanning the time in which it was surely in force:
                  node NAME, link A,B or change WHAT   excuses nothing but the silence of single nodes
                  clock SITE                           its clocks stepped, which excuses nothing either
                  overload WHAT                        some batches may be refused
                  full WHAT                            all batches may be refused
                  cut SITES or down SITES              T must freeze, and be fresh a minute and a tenth of its length later
                  lost SITE                            the same, up to just before the command to retire it
                  retired SITE                         from that command's return until it is restored, or for good
                  joining SITE                         from the command to restore it until its nodes are ready
            """;

    private final List<String> operands = new ArrayList<>();
    private final Map<String, String> options = new HashMap<>();

    private Main(String[] arguments) {
        for (int i = 0; i < arguments.length; i++) {
            if (arguments[i].startsWith("--") && i + 1 < arguments.length) {
                options.put(arguments[i], arguments[++i]);
            } else {
                operands.add(arguments[i]);
            }
        }
    }

    public static void main(String[] arguments) throws InterruptedException {
        try {
            System.exit(new Main(arguments).run());
        } catch (IllegalArgumentException | IOException e) {
            System.err.println("checker: " + e.getMessage() + "\n\n" + USAGE);
            System.exit(2);
        }
    }

    private int run() throws IOException, InterruptedException {
        List<Path> files = operands.stream().skip(1).map(Path::of).toList();
        if (files.size() == 2 && operands.getFirst().equals("record")) {
            record(files.get(0), files.get(1));
            return 0;
        } else if (!files.isEmpty() && operands.getFirst().equals("judge")) {
            return judge(files);
        }
        throw new IllegalArgumentException("expected record or judge, with their files");
    }

    private void record(Path clusterFile, Path history) throws IOException, InterruptedException {
        List<String> sites =
                take("--sites").map(text -> List.of(text.split(","))).orElse(List.of());
        var chosen = new Recorder.Options(take("--seed", 1), sites, (int) take("--analysts", 40));
        var load = new Recorder.Load(take("--rate", 100_000), false);
        Duration length = Duration.ofSeconds(take("--seconds", 60));
        Duration patience = Duration.ofSeconds(take("--patience-s", 300));
        long erasures = take("--erasures", -1);
        requireAllTaken();
        try (Recorder recorder = new Recorder(clusterFile, history, chosen, load)) {
            if (erasures >= 0) {
                recorder.expectDepartures();
            }
            Duration gap = length.dividedBy(Math.max(0, erasures) + 1);
            for (int erasure = 0; erasure < erasures; erasure++) {
                Thread.sleep(gap);
                recorder.erase(erasure % Traffic.HUBS, recorder.sites().getFirst());
            }
            Thread.sleep(gap);
            recorder.finish(patience);
        }
    }

    private int judge(List<Path> histories) throws IOException {
        Optional<String> faults = take("--faults");
        long clockErrorMs = take("--clock-error-ms", 0);
        requireAllTaken();
        Verdict verdict = Judge.judge(
                histories, faults.isPresent() ? Fault.read(Path.of(faults.get())) : List.of(), clockErrorMs);
        System.out.print(verdict);
        return verdict.broken().isEmpty() ? 0 : 1;
    }

    private Optional<String> take(String option) {
        return Optional.ofNullable(options.remove(option));
    }

    private long take(String option, long otherwise) {
        return take(option).map(Long::parseLong).orElse(otherwise);
    }

    private void requireAllTaken() {
        if (!options.isEmpty()) {
            throw new IllegalArgumentException("unknown options " + options.keySet());
        }
    }
}
