package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Exit codes, which scripts may rely on. A code is its constant's position. */
enum Exit {
    DONE("done"),
    FAILED("failed, or a check did not hold"),
    BAD_INPUT("bad arguments, configuration or records"),
    UNAVAILABLE("the cluster is out of reach, or refuses for now"),
    DENIED("the token is missing, wrong, or not allowed to do this"),
    ABSENT("what was named does not exist, or no longer"),
    IN_DOUBT(
            "the outcome of a change, or of some records, is unknown; send the records again, and repeat any erasure since");

    /** The first two fields are named as in the errors of the HTTP API. */
    private record Failure(String code, String detail, int exitCode) {
        Failure(ErrorCode code, @Nullable String detail) {
            this(code.id(), String.valueOf(detail), of(code).code());
        }
    }

    private final String meaning;

    Exit(String meaning) {
        this.meaning = meaning;
    }

    int code() {
        return ordinal();
    }

    static Map<String, String> meanings() {
        Map<String, String> meanings = new LinkedHashMap<>();
        Stream.of(values()).forEach(exit -> meanings.put(Integer.toString(exit.code()), exit.meaning));
        return meanings;
    }

    static Exit of(ErrorCode code) {
        return switch (code.httpStatus()) {
            case 400, 409, 413 -> BAD_INPUT;
            case 401, 403 -> DENIED;
            case 404, 410 -> ABSENT;
            case 429, 503 -> code == ErrorCode.IN_DOUBT ? IN_DOUBT : UNAVAILABLE;
            default -> FAILED;
        };
    }

    /** Expected failures get one line; only a bug gets a stack trace. */
    static int report(Exception thrown, CommandLine line, ParseResult parsed) {
        Throwable cause =
                thrown instanceof UncheckedIOException && thrown.getCause() != null ? thrown.getCause() : thrown;
        Failure failure = switch (cause) {
            case TercetException e -> new Failure(e.code(), e.getMessage());
            case NoSuchFileException e -> new Failure(ErrorCode.NOT_FOUND, "there is no file " + e.getFile());
            case AccessDeniedException e ->
                new Failure("io_error", "no permission to use " + e.getFile(), FAILED.code());
            case IOException e ->
                new Failure("io_error", Objects.toString(e.getMessage(), e.toString()), FAILED.code());
            default -> new Failure(ErrorCode.INTERNAL, stackTrace(thrown));
        };
        line.getErr()
                .println(
                        parsed.expandedArgs().contains("--json")
                                ? Output.toJson(failure)
                                : "tercet: " + failure.detail + " [" + failure.code + "]");
        return failure.exitCode;
    }

    private static String stackTrace(Exception bug) {
        StringWriter trace = new StringWriter();
        bug.printStackTrace(new PrintWriter(trace));
        return trace.toString();
    }

    static int reportUsage(ParameterException failure, String[] arguments) {
        CommandLine line = failure.getCommandLine();
        if (List.of(arguments).contains("--json")) {
            line.getErr().println(Output.toJson(new Failure(ErrorCode.BAD_REQUEST, failure.getMessage())));
            return BAD_INPUT.code();
        }
        line.getErr().println("tercet: " + failure.getMessage());
        UnmatchedArgumentException.printSuggestions(failure, line.getErr());
        if (line.getSubcommands().isEmpty() || failure instanceof UnmatchedArgumentException) {
            line.getErr().println("Try '" + line.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            line.usage(line.getErr());
        }
        return BAD_INPUT.code();
    }
}
