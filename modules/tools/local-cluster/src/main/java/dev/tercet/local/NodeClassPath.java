package dev.tercet.local;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The part of the command's class path that a node runs on: Tercet's own code, the libraries that the module
 * {@code node} depends on, and picocli. Those for Kafka, Parquet and so on stay out, so a flaw in them cannot reach a node.
 */
public final class NodeClassPath {
    /** Maven writes it, with a line of {@code group:artifact:type:...} for each library. */
    private static final String LIBRARIES = "/dev/tercet/node/libraries.txt";

    private static final Pattern ARTIFACT = Pattern.compile("(?m)^\\s*[\\w.-]+:([\\w.-]+):");

    private NodeClassPath() {}

    /** For bin/tercet. */
    public static void main(String[] arguments) throws IOException {
        System.out.println(ofThisProcess());
    }

    /** Its entries are absolute. */
    public static String ofThisProcess() throws IOException {
        Pattern wanted = wantedJars();
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> new File(entry).getAbsoluteFile())
                .filter(entry ->
                        entry.isDirectory() || wanted.matcher(entry.getName()).matches())
                .map(File::getPath)
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** In any version, because Maven may have chosen another for the command as a whole. */
    private static Pattern wantedJars() throws IOException {
        try (InputStream in = NodeClassPath.class.getResourceAsStream(LIBRARIES)) {
            if (in == null) {
                throw new IOException("the module node is not on the class path, or was not built by Maven");
            }
            return Pattern.compile(ARTIFACT.matcher(new String(in.readAllBytes(), StandardCharsets.UTF_8))
                    .results()
                    .map(library -> Pattern.quote(library.group(1)))
                    .collect(Collectors.joining("|", "(tercet-.*|picocli|", ")-\\d.*\\.jar")));
        }
    }
}
