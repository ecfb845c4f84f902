package dev.tercet.cli;

import java.io.File;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses files that are still being written, and those of a table whose log says which of its files count. */
final class UnsettledFiles {
    private static final Set<String> LOGS = Set.of("_spark_metadata", "_delta_log", ".hoodie");
    private static final Pattern ICEBERG_LOG = Pattern.compile("v?\\d.*\\.metadata\\.json(\\.gz)?");

    /** What WinSCP, Hadoop, browsers and other tools call a file until it is whole. */
    private static final Pattern UNFINISHED = Pattern.compile("(?i)_temporary|.*\\.(filepart|part|partial|te?mp|gstmp"
            + "|_copying_|(cr|op)?download|in-?progress|incomplete|writing|uploading|aria2)");

    /** Dask calls its finished files so, and a folder's hidden files are not read. */
    private static final Pattern HARMLESS = Pattern.compile("\\d+\\.part|[._][^=]*\\.[^=]*");

    /** A program may well write a whole file under such a name, and then name it on the command line. */
    private static final Pattern SCRATCH = Pattern.compile("(?i)[^.]*\\.te?mp");

    private final Set<File> plainFolders = new HashSet<>();

    /** @param isNamed the user has named this very file */
    static void requireFinished(File entry, boolean isNamed) {
        String name = entry.getName();
        if (LOGS.contains(name)) {
            throw inTable(entry.getPath(), entry);
        } else if (UNFINISHED.matcher(name).matches()
                && !HARMLESS.matcher(name).matches()
                && !(isNamed && SCRATCH.matcher(name).matches())) {
            throw new InputFile(entry.getPath())
                    .badRequest("has a name which says that it is unfinished, so nothing was read. Wait for the copy or"
                            + " the job to end. If it is whole, rename it");
        }
    }

    /** A table's log may lie any number of folders above one day's files. */
    void requireInNoTable(InputFile file) throws IOException {
        if (!file.isParquet()) {
            return;
        }
        File folder = new File(file.name()).getCanonicalFile().getParentFile();
        for (; folder != null && plainFolders.add(folder); folder = folder.getParentFile()) {
            for (String name : LOGS) {
                if (new File(folder, name).exists()) {
                    throw inTable(file.name(), new File(folder, name));
                }
            }
            File metadata = new File(folder, "metadata");
            if (Stream.ofNullable(metadata.list()).flatMap(Stream::of).anyMatch(ICEBERG_LOG.asMatchPredicate())) {
                throw inTable(file.name(), metadata);
            }
        }
    }

    private static RuntimeException inTable(String name, File log) {
        return new InputFile(name)
                .badRequest("belongs to a table whose log is " + log + ", so its files may be unfinished, or may hold"
                        + " rows that were deleted. Write the table to a plain folder, and wait for that job to end");
    }
}
