package dev.tercet.engine;

import dev.tercet.api.Token;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Revocation;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Revokes tokens in the cluster record, and keeps a copy of the revocations that any thread may check. */
final class Revocations {
    /** A clock that signs tokens counts as right within this. */
    static final long CLOCK_ERROR_MILLIS = 60_000;

    /** Older releases would drop the fields that tell of false dates. */
    static final int MISDATING_FORMAT = 10;

    /** The ids of tokens that this node has refused for a false date, until they are revoked for good. */
    private final Set<String> misdatedIds = new ConcurrentSkipListSet<>();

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
    List<Token> revokeOlder(TokenRegistry.Listed list, Token own, boolean keyReplaced, int seenVersion) {
        List<Token> listed = list.tokens();
        // A token from a clock that is ahead must not end those that are yet to be created.
        long moment = Math.min(own.issued() - 1, clock.nowMillis());
        List<Token> misdated = listed.stream()
                .filter(token -> token.issued() > moment && !isRevoked(token))
                .filter(token -> !token.id().equals(own.id()))
                .filter(token -> list.signedBy(token) < own.issued() || (isFromAhead(token) && !isFromAhead(own)))
                .toList();
        Revocation byDate = Revocation.ofEveryToken(moment);
        Revocation ofAll = state.record().format() < MISDATING_FORMAT
                ? byDate
                : byDate.doubting(isFromAhead(own) ? own.issued() : Long.MAX_VALUE);
        Map<String, Long> issuedById = listed.stream().collect(Collectors.toMap(Token::id, Token::issued, Math::max));
        editor.order(
                seenVersion,
                record -> record.revoking(
                        Stream.concat(
                                        Stream.of(ofAll),
                                        misdated.stream().map(token -> new Revocation(token.id(), null)))
                                .toList(),
                        Revocation.needlessAfter(moment, record.revocations(), issuedById, keyReplaced)));
        current = state.record().revocations();
        return listed.stream()
                .filter(token -> token.issued() <= moment || misdated.contains(token))
                .toList();
    }

    private boolean isFromAhead(Token token) {
        return token.issued() > clock.nowMillis() + CLOCK_ERROR_MILLIS;
    }

    boolean isRevoked(Token token) {
        if (current.stream().anyMatch(revocation -> revocation.covers(token))) {
            return true;
        }
        if (clock.isTrusted() && isFromAhead(token) && current.stream().anyMatch(one -> one.doubts(token))) {
            misdatedIds.add(token.id());
            return true;
        }
        return misdatedIds.contains(token.id());
    }

    /** Keeps such tokens from coming to life once their dates have passed. It runs for the life of the node. */
    void revokeMisdated(Platform platform) {
        while (true) {
            state.changed().await(() -> !misdatedIds.isEmpty());
            List<String> ids = List.copyOf(misdatedIds);
            try {
                long now = clock.nowMillis();
                editor.change(record -> record.revoking(
                        ids.stream().map(id -> new Revocation(id, now)).toList()));
                current = state.record().revocations();
                ids.forEach(misdatedIds::remove);
            } catch (TercetException notNow) {
                platform.scheduler().sleep(platform.tuning().deadlines().freshMillis);
            }
        }
    }

    /** Asks the quorum, since a token that is being created must not miss a revocation that gossip has yet to bring. */
    void requireUnrevoked(Token token) {
        editor.refresh();
        current = state.record().revocations();
        if (isRevoked(token)) {
            throw new TercetException(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
        }
    }

    @Nullable
    Long markOf(String name) {
        return Revocation.markOf(name, current).orElse(null);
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
