package dev.tercet.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Something that was done to the cluster, and was surely in force between two times in ms since 1970.
 *
 * @param targets sites, where the kind says so; otherwise just a label
 */
public record Fault(Kind kind, List<String> targets, long from, long until) {
    public enum Kind {
        /** One node was killed, paused, isolated, or given a bad disk. This excuses only the nodes that its label names. */
        NODE,
        /** A link was starved or dead, with a way round. This excuses nothing. */
        LINK,
        /** Nodes were added, or the plan changed. Single nodes may fail to reply, but no site may. */
        CHANGE,
        /** More was offered than can be counted. Batches may be refused, but each site must go on saving some. */
        OVERLOAD,
        /** A buffer or a disk is full. Every batch may be refused, but T must stay fresh. */
        FULL,
        /** These sites were cut off from a majority, but could reach each other. */
        CUT,
        /** Every node of these sites was down. */
        DOWN,
        /** This site was gone from {@code from}, and the command to retire it was given at {@code until}. */
        LOST,
        /** This site had no part in the cluster: from its retirement until it had been restored. */
        RETIRED,
        /** This site had been restored, but its nodes were not yet ready. */
        JOINING,
        /** The clocks of this site stepped. This excuses nothing. */
        CLOCK,
        /** Every node ran out of something, such as file descriptors. A stall is excused, but not a lasting one. */
        STARVED
    }

    boolean stallsBriefly() {
        return kind == Kind.STARVED;
    }

    /** Reads lines of {@code KIND TARGET[,TARGET] FROM_MS UNTIL_MS}. A {@code #} starts a comment. */
    public static List<Fault> read(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(line -> !line.isEmpty())
                .map(Fault::parse)
                .toList();
    }

    private static Fault parse(String line) {
        String[] words = line.split("\\s+");
        if (words.length != 4) {
            throw new IllegalArgumentException("expected KIND TARGETS FROM_MS UNTIL_MS: " + line);
        }
        return new Fault(
                Kind.valueOf(words[0].toUpperCase(Locale.ROOT)),
                List.of(words[1].split(",")),
                Long.parseLong(words[2]),
                Long.parseLong(words[3]));
    }

    boolean removesSites() {
        return kind == Kind.CUT || kind == Kind.DOWN || kind == Kind.LOST;
    }

    boolean silences(String site) {
        return (removesSites() || kind == Kind.RETIRED || kind == Kind.JOINING) && targets.contains(site);
    }

    /** Whether the node that was asked may have been down, paused, starting or alone because of it. */
    boolean mayStop(Reply reply) {
        return switch (kind) {
            case NODE -> targets.stream().anyMatch(label -> names(label, reply.node()));
            case CHANGE, STARVED -> true;
            default -> silences(reply.site());
        };
    }

    /** A fault of oslo-10 does not name oslo-1. */
    private static boolean names(String label, String node) {
        return Pattern.compile("\\b" + Pattern.quote(node) + "\\b")
                .matcher(label)
                .find();
    }

    boolean spans(Reply reply) {
        return reply.sent() > from && reply.received() < until;
    }

    String label() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + String.join(",", targets);
    }

    @Override
    public String toString() {
        return label() + " " + from + " " + until;
    }
}
