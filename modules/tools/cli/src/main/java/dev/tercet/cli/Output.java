package dev.tercet.cli;

import dev.tercet.model.Json;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Results go to standard output, for people or as JSON. Everything else goes to standard error. */
final class Output {
    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Print JSON, one object on each line.")
    private boolean json;

    void print(Object result, Supplier<String> forPeople) {
        printAll(List.of(result), _ -> forPeople.get());
    }

    /** Prints a line for each in one write, so that other threads' lines do not come between. */
    synchronized <T> void printAll(List<T> results, Function<T, String> forPeople) {
        PrintWriter out = spec.commandLine().getOut();
        out.print(results.stream()
                .map(result ->
                        (json ? toJson(result) : forPeople.apply(result).stripTrailing()) + System.lineSeparator())
                .collect(Collectors.joining()));
        if (out.checkError() || System.out.checkError()) {
            throw new UncheckedIOException(new IOException("standard output is closed"));
        }
    }

    /** Whether a person is watching, so that a line may be drawn over. */
    @SuppressWarnings("SystemConsoleNull") // In JDK 25 the console is null again when there is no terminal.
    boolean isTerminal() {
        Console console = System.console();
        return !json && console != null && console.isTerminal();
    }

    /** Writes to a terminal without ending the line. */
    void draw(String text) {
        spec.commandLine().getErr().append(text).flush();
    }

    void note(String text) {
        spec.commandLine().getErr().println(json ? toJson(Map.of("note", text)) : text);
    }

    static String toJson(Object value) {
        return new String(Json.write(value), StandardCharsets.UTF_8);
    }
}
