package dev.tercet.local;

import static java.util.Objects.requireNonNull;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JVM in the background, known by its pid file. It outlives the process that started it, and shares no streams with it. */
record Daemon(Folder folder, String name) {
    private static final List<String> FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/java.io=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "-XX:+ExitOnOutOfMemoryError");
    private static final Duration DEATH_TIMEOUT = Duration.ofSeconds(60);
    private static final int LOG_TAIL_LINES = 15;

    interface CommandLine {
        String read() throws IOException;
    }

    static List<String> overrides() {
        return Stream.of(System.getenv().getOrDefault("TERCET_JAVA_OPTS", "").split("\\s+"))
                .filter(flag -> !flag.isEmpty())
                .toList();
    }

    /** @param flags TERCET_JAVA_OPTS overrides them */
    void start(List<String> flags, String mainClass, List<String> arguments) throws IOException {
        // In a session of its own, the process is spared the terminal's Ctrl-C and hang-up.
        List<String> command = new ArrayList<>(List.of(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                marker()));
        command.addAll(FLAGS);
        command.addAll(flags);
        command.addAll(overrides());
        command.add(mainClass);
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.logs().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(folder.log(name).toFile()))
                .redirectErrorStream(true);
        builder.environment().put("CLASSPATH", NodeClassPath.ofThisProcess());
        // glibc would keep up to eight heaps for each of the machine's cores, in every process.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        Folder.replace(folder.pid(name), Long.toString(builder.start().pid()));
    }

    /** A JVM argument that tells our process from another one that has since been given the same process id. */
    private String marker() throws IOException {
        return marker(folder.root().toRealPath()) + name;
    }

    private static String marker(Path realRoot) {
        return "-Dtercet.process=" + realRoot + ":";
    }

    /** Kills the cluster's other processes without the pid files, which may have been deleted. */
    static void killOthers(Path realRoot) {
        ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains("/java " + marker(realRoot)))
                .filter(process -> !process.equals(ProcessHandle.current()))
                .forEach(ProcessHandle::destroyForcibly);
    }

    /** The id of the latest process, or null if none was ever started. */
    @Nullable
    Long pid() throws IOException {
        return Files.exists(folder.pid(name)) ? Long.valueOf(Files.readString(folder.pid(name))) : null;
    }

    boolean isRunning() throws IOException {
        return isMarked(marker() + "\0", () -> proc("cmdline"), this::hasEnded);
    }

    static boolean isMarked(String marker, CommandLine commandLine, Waiting.Condition hasEnded) throws IOException {
        // The command line is empty or cut short while the process starts or dies. So we conclude that the id belongs
        // to another process only after reading the same complete command line twice.
        AtomicReference<String> command = new AtomicReference<>("");
        Waiting.atMost(DEATH_TIMEOUT, () -> {
            String now = commandLine.read();
            String before = command.getAndSet(now);
            return now.contains(marker) || now.endsWith("\0") && now.equals(before) || hasEnded.holds();
        });
        return requireNonNull(command.get()).contains(marker);
    }

    /** A zombie counts as ended once its last thread has gone, because only then are its ports and file locks free. */
    private boolean hasEnded() throws IOException {
        String status = proc("status");
        return status.isEmpty() || status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    }

    private String proc(String file) throws IOException {
        Long pid = pid();
        try {
            return pid == null
                    ? ""
                    : new String(Files.readAllBytes(Path.of("/proc/" + pid, file)), StandardCharsets.UTF_8);
        } catch (IOException gone) {
            return "";
        }
    }

    void signal(String signal) throws IOException {
        if (isRunning()) {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid())
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        }
    }

    /** Kills them all at once, and waits until they are gone. */
    static void kill(List<Daemon> daemons) throws IOException {
        List<Daemon> killed = new ArrayList<>();
        for (Daemon daemon : daemons) {
            if (daemon.isRunning()) {
                ProcessHandle.of(requireNonNull(daemon.pid())).ifPresent(ProcessHandle::destroyForcibly);
                killed.add(daemon);
            }
        }
        for (Daemon daemon : killed) {
            if (!Waiting.atMost(DEATH_TIMEOUT, daemon::hasEnded)) {
                throw new IOException(daemon.name + " is still there after SIGKILL");
            }
        }
    }

    /** Fails, with the end of the log, if the process has stopped. */
    void requireRunning() throws IOException {
        if (!isRunning()) {
            throw failure("is not running");
        }
    }

    /** Says what is wrong with the process, and how its log ends. */
    TercetException failure(String complaint) throws IOException {
        List<String> lines = Files.exists(folder.log(name))
                ? new String(Files.readAllBytes(folder.log(name)), StandardCharsets.UTF_8)
                        .lines()
                        .toList()
                : List.of();
        return new TercetException(
                ErrorCode.NOT_READY,
                name + " " + complaint + ". " + folder.log(name) + " ends:\n"
                        + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size())));
    }
}
