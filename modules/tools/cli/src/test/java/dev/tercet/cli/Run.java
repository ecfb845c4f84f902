package dev.tercet.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** What a command did when it was run in this process. */
record Run(int exitCode, String out, String err) {
    static Run tercet(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
        return new Run(exitCode, out.toString(), err.toString());
    }

    JsonNode json() throws IOException {
        return Json.MAPPER.readTree(out);
    }
}
