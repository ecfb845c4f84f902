package dev.tercet.cli;

import dev.tercet.api.Replan;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replan",
        description = "Add or remove machines, adopt new addresses, or suit the plan to the measured traffic.")
final class ReplanCommand implements Runnable {
    /** Without any of these, it chooses triples and shadow sites for the measured traffic. */
    static final class Change {
        @Option(
                names = {"--config", "--topology"},
                paramLabel = "FILE",
                description =
                        "A configuration with other nodes, links or addresses. A node that it leaves out hands everything over, and stops.")
        private @Nullable Path config;

        // This spares the copying of edges between duties. It is off because the links may then carry more than they
        // need to. Turn it on if you only want the nodes evened out (journal/new-triples.md).
        @Option(names = "--keep-triples", description = "Choose only the shadow sites, and even out the nodes.")
        private boolean keepsTriples;

        @Option(
                names = "--give",
                paramLabel = "A,B,C=DUTY",
                description = "Let that duty count the triangles between those three regions. It may be repeated.")
        private Map<String, String> owners = new TreeMap<>();

        @Option(names = "--cancel", description = "Leave each triple with its present owner.")
        private boolean cancels;
    }

    @ArgGroup
    private Change change = new Change();

    @Option(names = "--dry-run", description = "Only say what would change, and what would move.")
    private boolean isDryRun;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        if (isDryRun) {
            Topology topology = change.config == null ? null : TopologyFile.read(change.config);
            Replan.Preview preview =
                    target.client().preview(new Replan(topology, change.keepsTriples, change.cancels, change.owners));
            output.print(preview, () -> describe(preview));
        } else {
            report(order(target.client()), output);
        }
    }

    private static String describe(Replan.Preview preview) {
        Table moves = new Table("WOULD MOVE", "FROM", "TO", ">SIZE");
        preview.moves().forEach(move -> moves.row(move.part(), move.from(), move.to(), Words.bytes(move.bytes())));
        return "This is a dry run, so nothing was changed.\n"
                + preview.differences().stream().map(line -> line + "\n").collect(Collectors.joining())
                + (preview.moves().isEmpty() ? "Nothing would have to move." : moves.toString());
    }

    static void report(int moves, Output output) {
        output.print(
                Map.of("moves", moves),
                () -> moves == 0
                        ? "Adopted. Nothing has to move."
                        : "Adopted. Moves left: " + moves + ". `tercet status --wait` returns once they are done.");
    }

    private int order(TercetClient client) {
        if (change.config != null) {
            return adopt(client, TopologyFile.read(change.config));
        }
        if (change.keepsTriples) {
            return client.replan(null);
        }
        return change.cancels ? client.cancelReassignment() : client.reassign(change.owners);
    }

    /** The file may still have the founding retention, and nobody must think that this has brought it back. */
    private int adopt(TercetClient client, Topology topology) {
        long retentionS = client.retention().retentionS();
        int moves = client.replan(topology);
        if (retentionS != topology.settings().retentionS()) {
            output.note("The file's retention_s only founded the cluster. It stays at " + retentionS
                    + ", which was set with `tercet retention`.");
        }
        return moves;
    }
}
