package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A killed process loses nothing that it wrote, so no fault test notices a missing fsync. This test watches the real
 * system calls with strace, which can also make them fail. Each call to the disk ends in a line such as "done".
 */
class FileDiskSystemCallsTest {
    private static final String TRACED = "trace=write,read,openat,fsync,fdatasync,/rename,/unlink,rmdir,/fadvise";
    private static final Pattern PRINTED = Pattern.compile("write\\(1<.*?>, \"([a-z ]+)");

    @TempDir
    private Path folder;

    @BeforeAll
    static void needsStrace() throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "strace -o /dev/null true")
                                .start()
                                .waitFor()
                        == 0,
                "strace is not installed, or may not trace here");
    }

    @Test
    void everyDurableCallSyncsTheContentAndEachFolderBeforeItReturns() throws Exception {
        assertThat(trace(List.of(), "sync:a/b/log", "append:a/x.new", "rename:a/x.new:c/d/x", "delete:a/b"))
                .containsExactly(
                        "fsync .",
                        "ready",
                        "write data/a/b/log",
                        "fsync data/a/b/log",
                        "fsync data/a/b",
                        "fsync data/a",
                        "fsync data",
                        "done",
                        "write data/a/x.new",
                        "done",
                        "fsync data/a/x.new",
                        "fsync data/c",
                        "fsync data",
                        "rename data/a/x.new",
                        "fsync data/c/d",
                        "fsync data/a",
                        "done",
                        "unlink data/a/b/log",
                        "unlink data/a/b",
                        "fsync data/a",
                        "done");
    }

    @Test
    void aFailedSyncDropsTheCachedPagesAndNoLaterSyncIsBelieved() throws Exception {
        assertThat(trace(failing("fsync", "ENOSPC", "data/log"), "sync:log", "sync:other"))
                .containsExactly(
                        "ready",
                        "write data/log",
                        "fsync data/log",
                        "fadvise data/log",
                        "must not be repeated",
                        "must not be repeated");
    }

    @Test
    void aFolderThatCannotBeOpenedIsNotEmptyAndNothingInItIsRenamed() throws Exception {
        assertThat(trace(failing("openat", "EMFILE", "data/a"), "append:a/x", "list:a", "rename:a/x:a/y", "sync:a/x"))
                .containsExactly("ready", "done", "may be repeated", "may be repeated", "may be repeated");
        assertThat(folder.resolve("data/a/x")).exists();
        assertThat(folder.resolve("data/a/y")).doesNotExist();
    }

    @Test
    void aFailedReadIsNotDamage() throws Exception {
        assertThat(trace(failing("read", "EIO", "data/log"), "append:log", "read:log"))
                .endsWith("may be repeated");
    }

    /** Only calls on that path, and the script's output, are then traced. */
    private List<String> failing(String call, String error, String path) throws IOException {
        Path real = folder.toRealPath();
        return List.of("-e", "inject=" + call + ":error=" + error, "-P", real + "/" + path, "-P", real + "/output");
    }

    private List<String> trace(List<String> options, String... steps) throws Exception {
        Path real = folder.toRealPath();
        List<String> command = new ArrayList<>(List.of("strace", "-f", "-y", "-e", TRACED, "-o", real + "/trace"));
        command.addAll(options);
        command.addAll(List.of(System.getProperty("java.home") + "/bin/java", "--enable-native-access=ALL-UNNAMED"));
        command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
        command.addAll(
                List.of("-cp", System.getProperty("java.class.path"), DiskScript.class.getName(), real + "/data"));
        command.addAll(List.of(steps));
        Process process = new ProcessBuilder(command)
                .redirectOutput(real.resolve("output").toFile())
                .redirectError(real.resolve("errors").toFile())
                .start();
        assertThat(process.waitFor())
                .as(Files.readString(real.resolve("errors")))
                .isZero();

        Pattern onDisk = Pattern.compile("(write|fsync|rename|unlink|rmdir|fadvise)\\w*\\(.*?"
                + Pattern.quote(real.toString()) + "/?(data[^\">]*|)[\">]");
        List<String> events = new ArrayList<>();
        for (String line : Files.readAllLines(real.resolve("trace"))) {
            Matcher printed = PRINTED.matcher(line);
            Matcher call = onDisk.matcher(line);
            if (printed.find()) {
                events.add(printed.group(1));
            } else if (call.find()) {
                events.add(call.group(1).replace("rmdir", "unlink") + " "
                        + (call.group(2).isEmpty() ? "." : call.group(2)));
            }
        }
        return events;
    }
}
