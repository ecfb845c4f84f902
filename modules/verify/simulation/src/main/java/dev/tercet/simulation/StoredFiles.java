package dev.tercet.simulation;

import dev.tercet.cluster.HostedParts;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All that the simulation knows about the names of files. */
final class StoredFiles {
    private static final Pattern PERMANENT = Pattern.compile(
            "(" + HostedParts.GRAPHS + "/[^/]+)/(changes|shards)/.*|(" + HostedParts.TALLIES + "/[^/]+)/.*");
    private static final Pattern REWRITTEN = Pattern.compile("(.*/shards/\\d+|.*/snapshot)([-.].*)?");

    private StoredFiles() {}

    /** The folder of the graph or tally whose permanent record includes the file. It is the same at every replica. */
    static Optional<String> recordOf(String path) {
        Matcher name = PERMANENT.matcher(path);
        return name.matches() ? Optional.of(name.group(name.group(1) == null ? 3 : 1)) : Optional.empty();
    }

    /** For a file that is rewritten as a whole, what it holds: one shard, or a tally's snapshot. Drafts count too. */
    static Optional<String> pieceOf(String path) {
        Matcher name = REWRITTEN.matcher(path);
        return name.matches() ? Optional.of(name.group(1)) : Optional.empty();
    }

    /** For a shard's file that is no draft, the epoch that it holds. */
    static long epochOf(String path) {
        return Long.parseLong(path.substring(path.lastIndexOf('-') + 1));
    }

    static boolean isDraft(String path) {
        return path.contains("/shards/") && path.contains(".");
    }
}
