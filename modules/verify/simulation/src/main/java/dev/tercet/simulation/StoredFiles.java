package dev.tercet.simulation;

import dev.tercet.cluster.HostedParts;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All that the simulation knows about the names of files. */
final class StoredFiles {
    private static final Pattern PERMANENT = Pattern.compile(
            "(" + HostedParts.GRAPHS + "/[^/]+)/(changes|shards)/.*|(" + HostedParts.TALLIES + "/[^/]+)/.*");
    private static final Pattern SHARD_FILE = Pattern.compile(".*/shards/(\\d+)-.*");

    private StoredFiles() {}

    /** The folder of the graph or tally whose permanent record includes the file. It is the same at every replica. */
    static Optional<String> recordOf(String path) {
        Matcher name = PERMANENT.matcher(path);
        return name.matches() ? Optional.of(name.group(name.group(1) == null ? 3 : 1)) : Optional.empty();
    }

    /** Drafts count too. */
    static Optional<Integer> shardOf(String path) {
        Matcher name = SHARD_FILE.matcher(path);
        return name.matches() ? Optional.of(Integer.valueOf(name.group(1))) : Optional.empty();
    }

    static boolean isDraft(String path) {
        return shardOf(path).isPresent() && path.contains(".");
    }
}
