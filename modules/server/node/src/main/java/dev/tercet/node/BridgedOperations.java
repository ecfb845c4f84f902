package dev.tercet.node;

import dev.tercet.api.Operations;
import dev.tercet.api.Releases;
import dev.tercet.api.Replan;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@link Operations} for HTTP threads. */
record BridgedOperations(Bridge bridge, UnaryOperator<Status> amendStatus, int seenVersion) implements Operations {
    BridgedOperations(Bridge bridge, UnaryOperator<Status> amendStatus) {
        this(bridge, amendStatus, Integer.MAX_VALUE);
    }

    @Override
    public Operations havingSeen(int version) {
        return new BridgedOperations(bridge, amendStatus, version);
    }

    @Override
    public Identity identity() {
        return bridge.call(backend -> backend.operations().identity());
    }

    @Override
    public Status status() {
        return amendStatus.apply(bridge.call(backend -> backend.operations().status()));
    }

    @Override
    public boolean isReady() {
        return bridge.call(backend -> backend.operations().isReady());
    }

    @Override
    public void retire(String site) {
        bridge.run(backend -> backend.operations().havingSeen(seenVersion).retire(site));
    }

    @Override
    public void restore(String site) {
        bridge.run(backend -> backend.operations().havingSeen(seenVersion).restore(site));
    }

    @Override
    public int replan(@Nullable Topology topology) {
        if (topology != null) {
            bridge.vet(topology, false);
        }
        return bridge.call(
                backend -> backend.operations().havingSeen(seenVersion).replan(topology));
    }

    @Override
    public int reassign(Map<String, String> owners) {
        return bridge.call(
                backend -> backend.operations().havingSeen(seenVersion).reassign(owners));
    }

    @Override
    public int cancelReassignment() {
        return bridge.call(
                backend -> backend.operations().havingSeen(seenVersion).cancelReassignment());
    }

    @Override
    public int moveRegion(String region, String site) {
        return bridge.call(
                backend -> backend.operations().havingSeen(seenVersion).moveRegion(region, site));
    }

    @Override
    public void endDispute() {
        bridge.run(backend -> backend.operations().endDispute());
    }

    @Override
    public LostStamps acceptLoss(String site, int lane) {
        return bridge.call(backend -> backend.operations().acceptLoss(site, lane));
    }

    @Override
    public List<ListedToken> tokens() {
        return bridge.call(backend -> backend.operations().tokens());
    }

    @Override
    public void register(Token token) {
        bridge.run(backend -> backend.operations().register(token));
    }

    @Override
    public List<Token> revoke(String idOrName, boolean unlisted) {
        return bridge.call(
                backend -> backend.operations().havingSeen(seenVersion).revoke(idOrName, unlisted));
    }

    @Override
    public List<Token> revokeOlder(Token own, boolean keyReplaced) {
        return bridge.call(
                backend -> backend.operations().havingSeen(seenVersion).revokeOlder(own, keyReplaced));
    }

    /** Every request asks this, so it must not wait for the protocol's turn. */
    @Override
    public boolean isRevoked(Token token) {
        return bridge.onThisThread().operations().isRevoked(token);
    }

    @Override
    public @Nullable String issue() {
        return bridge.onThisThread().operations().issue();
    }

    @Override
    public @Nullable Long markOf(String name) {
        return bridge.onThisThread().operations().markOf(name);
    }

    @Override
    public long reserveRecords(Token token, long wanted) {
        return bridge.call(backend -> backend.operations().reserveRecords(token, wanted));
    }

    @Override
    public void returnRecords(Token token, long records) {
        bridge.run(backend -> backend.operations().returnRecords(token, records));
    }

    @Override
    public String keepDraftKey(String folder, String key) {
        return bridge.call(backend -> backend.operations().keepDraftKey(folder, key));
    }

    @Override
    public Releases releases() {
        return bridge.call(backend -> backend.operations().releases());
    }

    @Override
    public void raiseFormat(int format) {
        bridge.run(backend -> backend.operations().raiseFormat(format));
    }

    @Override
    public Replan.Preview preview(Replan change) {
        if (change.topology() != null) {
            bridge.vet(change.topology(), true);
        }
        return bridge.call(backend -> backend.operations().preview(change));
    }
}
