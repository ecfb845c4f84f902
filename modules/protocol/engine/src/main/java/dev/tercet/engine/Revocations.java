package dev.tercet.engine;

import dev.tercet.api.Token;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Revocation;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Revokes tokens in the cluster record, and keeps a copy of the revocations that any thread may check. */
final class Revocations {
    /** Older releases would drop the issues from the record and from the list of tokens. */
    static final int ISSUES_FORMAT = 11;

    private final ClusterState state;
    private final AgreedClock clock;
    private final RecordEditor editor;
    private volatile List<Revocation> current;

    Revocations(ClusterState state, AgreedClock clock, RecordEditor editor) {
        this.state = state;
        this.clock = clock;
        this.editor = editor;
        this.current = state.record().revocations();
    }

    /** See {@link dev.tercet.api.Operations#revoke}. */
    List<Token> revoke(List<Token> listed, String idOrName, boolean unlisted, int seenVersion) {
        List<Token> covered = listed.stream()
                .filter(token -> token.id().equals(idOrName) || token.name().equals(idOrName))
                .toList();
        if (covered.isEmpty() && !unlisted) {
            throw new TercetException(
                    ErrorCode.NOT_FOUND,
                    "nothing is revoked: no listed token has the name or id " + idOrName
                            + "; `tercet token list` shows those that do exist");
        }
        boolean isId = covered.stream().anyMatch(token -> token.id().equals(idOrName));
        long now = clock.nowMillis();
        // Listed tokens are revoked by id as well, so that they stay revoked if the name's revocation is dropped.
        editor.order(
                seenVersion,
                record -> record.revoking(Stream.concat(
                                covered.stream().map(token -> new Revocation(token.id(), null)),
                                isId ? Stream.of() : Stream.of(Revocation.ofName(idOrName, now, record.revocations())))
                        .toList()));
        current = state.record().revocations();
        return covered;
    }

    /** See {@link dev.tercet.api.Operations#revokeOlder}. */
    List<Token> revokeOlder(List<Token> listed, Token own, boolean keyReplaced, int seenVersion) {
        if (!own.beginsAnIssue()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "nothing is revoked: this token does not show which others are younger. Make an operator's token"
                            + " with this release's `tercet token create`, from a secrets folder that it may write to,"
                            + " and give the command with that");
        }
        long now = clock.nowMillis();
        List<String> valid = new ArrayList<>(List.of(own.id()));
        for (Token token : listed) {
            if (needsAdmitting(token, valid)) {
                valid.add(token.id());
            }
        }
        Revocation ofAll = Revocation.ofEveryToken(now, List.copyOf(valid));
        List<Token> older = listed.stream()
                .filter(token -> !token.id().equals(own.id()) && ofAll.covers(token))
                .toList();
        // One may be younger, and name an issue that is admitted later, but the list must not call it revoked in vain.
        List<Revocation> more = Stream.concat(
                        Stream.of(ofAll),
                        older.stream()
                                .filter(token -> token.issues() == null
                                        || (token.issued() >= own.issued() && !token.isSurelyOlderThan(own)))
                                .map(token -> new Revocation(token.id(), null)))
                .toList();
        editor.order(seenVersion, record -> {
            if (record.format() < ISSUES_FORMAT) {
                throw new TercetException(
                        ErrorCode.CONFLICT,
                        "nothing is revoked: run `tercet upgrade finalize` first, or revoke tokens by their names");
            }
            // An order that has been overtaken must not bring its own issue back.
            requireUnrevoked(own, record.revocations());
            long moment = Math.min(own.issued() - 1, now);
            return record.revoking(more, ofAll.makesNeedless(own, moment, record.revocations(), listed, keyReplaced));
        });
        current = state.record().revocations();
        return older;
    }

    /** Tokens name only their latest issues, so a later one becomes valid too, well before the last is out of sight. */
    void admitIssueOf(Token token) {
        if (!needsAdmitting(token, Revocation.validIssues(current))) {
            return;
        }
        editor.change(record -> {
            List<String> valid = Revocation.validIssues(record.revocations());
            List<String> more =
                    Stream.concat(valid.stream(), Stream.of(token.id())).toList();
            return needsAdmitting(token, valid) ? record.revoking(List.of(Revocation.ofEveryToken(0, more))) : record;
        });
        current = state.record().revocations();
    }

    private static boolean needsAdmitting(Token token, List<String> valid) {
        return token.beginsAnIssue()
                && token.namesAnyOf(valid, Token.MAX_ISSUES)
                && !token.namesAnyOf(valid, Token.MAX_ISSUES / 4);
    }

    boolean isRevoked(Token token) {
        return current.stream().anyMatch(revocation -> revocation.covers(token));
    }

    /** Asks the quorum, since a token that is being created must not miss a revocation that gossip has yet to bring. */
    void requireUnrevoked(Token token) {
        editor.refresh();
        current = state.record().revocations();
        requireUnrevoked(token, current);
    }

    private static void requireUnrevoked(Token token, List<Revocation> all) {
        if (all.stream().anyMatch(revocation -> revocation.covers(token))) {
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
        }
    }

    @Nullable
    Long markOf(String name) {
        return Revocation.markOf(name, current).orElse(null);
    }

    @Nullable
    String issue() {
        List<String> valid = Revocation.validIssues(current);
        return valid.isEmpty() ? null : valid.getLast();
    }

    /** Runs for the life of the node. */
    void follow() {
        while (true) {
            ClusterRecord record = state.record();
            current = record.revocations();
            state.changed().await(() -> state.record().version() != record.version());
        }
    }
}
