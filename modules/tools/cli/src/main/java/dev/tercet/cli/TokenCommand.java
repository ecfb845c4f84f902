package dev.tercet.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tercet.api.Operations;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.client.TercetClient;
import dev.tercet.http.TokenIssuer;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Create, list and revoke tokens.")
final class TokenCommand {
    private static final int DEFAULT_DAYS = 90;
    private static final int MAX_DAYS = 3_650;
    /** Five sites at 400,000 records a second send 173 billion a day. */
    private static final long DEFAULT_RECORDS_PER_DAY = 200_000_000_000L;

    private static final Operations.Marks NO_MARKS = new Operations.Marks(null, null);

    private record Created(@JsonUnwrapped Token claims, String token) {}

    private record Revoked(String id, boolean revoked, List<Token> tokens) {}

    static final class NewToken {
        @Option(
                names = "--secrets",
                paramLabel = "DIR",
                description = "Holds token.key. Default: the secrets of the local cluster named by --cluster.")
        private @Nullable Path secrets;

        @Option(names = "--name", required = true, paramLabel = "NAME", description = "Whom the audit log names.")
        private String name;

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "ingest, backfill, analyst, service or operator.")
        private Role role;

        @Option(
                names = "--days",
                paramLabel = "N",
                converter = Span.Days.class,
                description = "Days until it expires, as 30 or 30d. Default: ${DEFAULT-VALUE}.")
        private int days = DEFAULT_DAYS;

        // A quota bounds what a runaway or stolen token can add: one of 1,000,000 let 993,000 records in
        // (journal/security.md). An operator's token has none by default, since only the operator knows what it should
        // send, and a long loss of the quorum stops a token that has one. Set it for any token that feeds records, to
        // about twice what it really sends.
        @Option(
                names = "--records-per-day",
                paramLabel = "N",
                description = "Its quota in the whole cluster. Default: 200 billion for ingest, none for an operator.")
        private @Nullable Long recordsPerDay;

        // The list's hashes reveal who was erased, so a producer reads it only if it is given this right
        // (journal/bugs/replay-crawled-past-the-erasures.md). Give it to a Kafka source that reads a backlog.
        @Option(
                names = "--checks-erasures",
                description = "Let a Kafka source learn who was erased, so that its replays leave those numbers out.")
        private boolean checksErasures;

        TokenIssuer.Issued sign(@Nullable Path cluster, Operations.Marks marks) throws IOException {
            refuseIf(days < 1 || days > MAX_DAYS, "a token lasts from 1 to " + MAX_DAYS + " days");
            refuseIf(
                    recordsPerDay != null && (recordsPerDay < 1 || role == Role.ANALYST || role == Role.SERVICE),
                    "--records-per-day is 1 or more, and is for a token that may ingest");
            refuseIf(
                    checksErasures && (role == Role.ANALYST || role == Role.SERVICE),
                    "--checks-erasures is for a token that may ingest");
            Long quota = recordsPerDay == null && (role == Role.INGEST || role == Role.BACKFILL)
                    ? Long.valueOf(DEFAULT_RECORDS_PER_DAY)
                    : recordsPerDay;
            TokenIssuer issuer = TokenIssuer.load(secretsFolder(cluster));
            if (marks.issue() != null) {
                issuer.adopt(marks.issue());
            }
            return issuer.issue(
                    name, role, Instant.now().plus(Duration.ofDays(days)), quota, marks.mark(), checksErasures);
        }

        private Path secretsFolder(@Nullable Path cluster) {
            if (secrets != null) {
                return secrets;
            }
            if (cluster == null) {
                throw new TercetException(ErrorCode.BAD_REQUEST, "give --secrets, the folder that holds token.key");
            }
            return cluster.resolve("secrets");
        }
    }

    @Command(name = "create", description = "Sign a token. If a cluster is named, also add the token to its list.")
    void create(@Mixin NewToken wanted, @Mixin Target target, @Mixin Output output) throws IOException {
        TokenIssuer.Issued issued = target.isGiven() ? signAndList(wanted, target) : wanted.sign(null, NO_MARKS);
        Token claims = issued.claims();
        output.note(
                "Token " + claims.id() + " of " + claims.name() + " expires at " + time(claims.expires()) + "."
                        + (claims.recordsPerDay() == null
                                ? ""
                                : " It may send " + Words.number(claims.recordsPerDay()) + " records a day.")
                        + (target.isGiven()
                                ? ""
                                : " No cluster was named, so it is listed only once it has been used, and it is refused if its name was ever revoked, or the cluster was restored and never named since."));
        output.print(new Created(claims, issued.token()), issued::token);
    }

    /** A first token that is refused serves only to ask for the marks that the next one needs. */
    private static TokenIssuer.Issued signAndList(NewToken wanted, Target target) throws IOException {
        Operations.Marks marks = NO_MARKS;
        Set<Operations.Marks> tried = new HashSet<>(Set.of(marks));
        while (true) {
            TokenIssuer.Issued issued = wanted.sign(target.directory(), marks);
            target.useToken(issued.token());
            TercetClient client = target.client();
            try {
                client.registerToken();
                return issued;
            } catch (TercetException refused) {
                Operations.Marks newest = refused.code() == ErrorCode.UNAUTHENTICATED ? client.tokenMarks() : marks;
                if (!tried.add(newest)) {
                    throw refused;
                }
                marks = newest;
            }
        }
    }

    @Command(name = "list", description = "Show the cluster's tokens, without their secrets.")
    void list(@Mixin Target target, @Mixin Output output) {
        List<Operations.ListedToken> tokens = target.client().tokens();
        Table table = new Table("NAME", "ID", "ROLE", "STATE", "ISSUED", "EXPIRES", ">RECORDS A DAY");
        for (Operations.ListedToken listed : tokens) {
            Token token = listed.token();
            boolean expired = token.expires() != null && token.expires() <= System.currentTimeMillis();
            table.row(
                    token.name(),
                    token.id(),
                    token.role().id() + (token.checksErasures() ? ", checks erasures" : ""),
                    listed.revoked() ? "revoked" : expired ? "expired" : "valid",
                    time(token.issued()),
                    time(token.expires()),
                    token.recordsPerDay() == null ? null : Words.number(token.recordsPerDay()));
        }
        output.print(Map.of("tokens", tokens), table::toString);
    }

    @Command(name = "revoke", description = "Make every node refuse a token, or all the tokens of a name.")
    void revoke(
            @Parameters(paramLabel = "NAME|ID", description = "As in `tercet token list` and the audit log.")
                    String idOrName,
            @Option(
                            names = "--unlisted",
                            description = "Revoke a name or id that is not listed, because its tokens were never used.")
                    boolean unlisted,
            @Mixin Target target,
            @Mixin Output output) {
        List<Token> tokens = target.client().revoke(idOrName, unlisted);
        output.print(
                new Revoked(idOrName, true, tokens),
                () -> tokens.isEmpty()
                        ? "No such token is listed. The one with the id " + idOrName
                                + " is revoked, and so is every token that this name has been given."
                        : tokens.stream()
                                .map(token -> "Token " + token.id() + " of " + token.name() + " is revoked.")
                                .collect(Collectors.joining("\n")));
    }

    @Command(
            name = "revoke-older",
            description =
                    "Revoke every token that was created before the one that gives this command, and end every sign-in. Give it with a new token.")
    void revokeOlder(
            @Option(
                            names = "--key-replaced",
                            description =
                                    "Confirm that every node has a new token key, so that revocations of names and unlisted ids may be dropped.")
                    boolean keyReplaced,
            @Mixin Target target,
            @Mixin Output output) {
        List<Token> tokens = target.client().revokeOlder(keyReplaced);
        output.print(
                Map.of("tokens", tokens),
                () -> "Every token that is older than this one is revoked. Of those, " + Words.number(tokens.size())
                        + " are listed.");
    }

    private static String time(@Nullable Long millis) {
        return millis == null
                ? "never"
                : Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.BAD_REQUEST, why);
        }
    }
}
