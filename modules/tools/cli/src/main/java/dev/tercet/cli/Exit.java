package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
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
    IN_DOUBT("the outcome of some records is unknown; sending them again is safe");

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
    static int report(Exception failure, CommandLine line, ParseResult parsed) {
        PrintWriter err = line.getErr();
        switch (failure instanceof UncheckedIOException && failure.getCause() != null ? failure.getCause() : failure) {
            case TercetException e -> {
                err.println("tercet: " + e.getMessage() + " [" + e.code().id() + "]");
                return of(e.code()).code();
            }
            case NoSuchFileException e -> {
                err.println("tercet: there is no file " + e.getFile());
                return ABSENT.code();
            }
            case AccessDeniedException e -> err.println("tercet: no permission to use " + e.getFile());
            case IOException e -> err.println("tercet: " + e.getMessage());
            default -> failure.printStackTrace(err);
        }
        return FAILED.code();
    }

    static int reportUsage(ParameterException failure, String[] arguments) {
        CommandLine line = failure.getCommandLine();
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
