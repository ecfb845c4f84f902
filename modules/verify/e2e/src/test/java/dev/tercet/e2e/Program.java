package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cli.Main;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A program in a process of its own. Java's run from the tests' class path. Its output goes to files. */
final class Program implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(6);

    private final Process process;
    private final Path out;
    private final Path err;

    private Program(Path folder, Map<String, String> environment, List<String> program, Object... arguments)
            throws IOException {
        List<String> command = new ArrayList<>(program);
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        out = Files.createTempFile(folder, "out", ".txt");
        err = Files.createTempFile(folder, "err", ".txt");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
        builder.environment().keySet().removeAll(List.of("TERCET_CLUSTER", "TERCET_URL", "TERCET_TOKEN", "TERCET_CA"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("XDG_CACHE_HOME", folder.toString());
        builder.environment().putAll(environment);
        process = builder.start();
    }

    static Program java(Path folder, String mainClass, Object... arguments) throws IOException {
        return new Program(folder, Map.of(), jvm(mainClass), arguments);
    }

    static Program tercet(Path folder, Object... arguments) throws IOException {
        return tercet(folder, Map.of(), arguments);
    }

    static Program tercet(Path folder, Map<String, String> environment, Object... arguments) throws IOException {
        return new Program(folder, environment, jvm(Main.class.getName()), arguments);
    }

    static Program run(Path folder, Map<String, String> environment, Object executable, Object... arguments)
            throws IOException {
        return new Program(folder, environment, List.of(executable.toString()), arguments);
    }

    private static List<String> jvm(String mainClass) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                mainClass);
    }

    Program reading(byte[] input) throws IOException {
        try (OutputStream stdin = process.getOutputStream()) {
            stdin.write(input);
        }
        return this;
    }

    Program exitsWith(int code) throws IOException, InterruptedException {
        assertThat(process.waitFor(TIMEOUT)).as("it ends; so far: %s", err()).isTrue();
        assertThat(process.exitValue())
                .as("exit code after: %s%s", out(), err())
                .isEqualTo(code);
        return this;
    }

    /** Waits, while the program runs, until its output has the text. */
    void awaitOutput(String text) throws IOException, InterruptedException {
        await(out, text);
    }

    /** The same, for its log. */
    void awaitLog(String text) throws IOException, InterruptedException {
        await(err, text);
    }

    private void await(Path file, String text) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!Files.readString(file).contains(text)
                && process.isAlive()
                && Instant.now().isBefore(deadline)) {
            Thread.sleep(100);
        }
        assertThat(Files.readString(file)).as("output, beside: %s", err()).contains(text);
    }

    String out() throws IOException {
        return Files.readString(out);
    }

    String err() throws IOException {
        return Files.readString(err);
    }

    <T> T json(Class<T> type) throws IOException, InterruptedException {
        return Json.MAPPER.readValue(exitsWith(0).out(), type);
    }

    /** Sends SIGTERM, which a JVM treats as it does Ctrl-C. */
    void terminate() {
        process.destroy();
        process.onExit().join();
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
    }
}
