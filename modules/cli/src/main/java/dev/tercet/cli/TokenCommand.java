package dev.tercet.cli;

import dev.tercet.http.Role;
import dev.tercet.http.Tokens;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Create a token, or revoke one.")
final class TokenCommand {
    private record Revoked(String id, boolean revoked) {}

    @Command(name = "create", description = "Sign a token with the cluster's key. No node need be running.")
    void create(
            @Option(names = "--secrets", required = true, paramLabel = "DIR", description = "Holds token.key.")
                    Path secrets,
            @Option(names = "--name", required = true, paramLabel = "NAME", description = "Whom the audit log names.")
                    String name,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "ROLE",
                            description = "ingest, analyst or operator.")
                    Role role,
            @Option(names = "--days", paramLabel = "N", description = "When it expires. Default: never.") Integer days,
            @Mixin Output output)
            throws IOException {
        if (name.isBlank() || (days != null && days < 1)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "a token needs a name, and lasts a day or more");
        }
        Tokens.Issued issued = Tokens.load(secrets)
                .issue(name, role, days == null ? null : Instant.now().plus(Duration.ofDays(days)));
        output.note("The token's id, by which it is revoked, is " + issued.id() + ".");
        output.print(issued, issued::token);
    }

    @Command(name = "revoke", description = "Make every node refuse a token.")
    void revoke(
            @Parameters(paramLabel = "ID", description = "As printed when it was created, and in the audit log.")
                    String id,
            @Mixin Target target,
            @Mixin Output output) {
        target.client().revoke(id);
        output.print(new Revoked(id, true), () -> "Token " + id + " is revoked.");
    }
}
