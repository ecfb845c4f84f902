package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one replica of a role running for each part that this node hosts, and deletes those that have moved away. */
public final class HostedParts<R extends HostedParts.Replica> {
    public static final String GRAPHS = "graphs";
    public static final String TALLIES = "tallies";

    private static final Pattern FOLDER_NAME = Pattern.compile("(\\d)-(\\d{1,3})");
    private static final Logger LOG = LoggerFactory.getLogger(HostedParts.class);

    public interface Replica {
        /** The replica's main task. If it returns or throws a TercetException, a new replica is started. */
        void run();

        /** Frees memory and files, once all tasks of the replica's scope have unwound. Must not wait. */
        void release();
    }

    public interface Factory<R> {
        /** Must not wait. */
        R create(Part part, Scope scope, String folder);
    }

    private final Platform platform;
    private final ClusterState state;
    private final Copies copies;
    private final String role;
    private final Factory<R> factory;
    private final Map<Part, R> replicas = new LinkedHashMap<>();
    private final Set<Part> supervised = new HashSet<>();

    /** @param role names the folder that holds the replicas' folders */
    public HostedParts(Platform platform, ClusterState state, Peers peers, String role, Factory<R> factory) {
        this.platform = platform;
        this.state = state;
        this.copies = new Copies(state, peers);
        this.role = role;
        this.factory = factory;
    }

    public void start() {
        platform.scope().spawn(role, () -> {
            platform.scheduler()
                    .offload(() -> platform.disk().list(role))
                    .forEach(name -> partIn(name).ifPresent(this::watch));
            while (true) {
                ClusterRecord record = state.record();
                record.partsOf(state.self()).forEach(this::watch);
                state.changed().await(() -> state.record().version() != record.version());
            }
        });
    }

    /** Fails with NOT_READY if the part is not running here. */
    public R get(Part part) {
        R replica = replicas.get(part);
        if (replica == null) {
            throw new TercetException(ErrorCode.NOT_READY, state.self() + " is not running " + folder(part));
        }
        return replica;
    }

    public List<R> all() {
        return List.copyOf(replicas.values());
    }

    private Optional<Part> partIn(String name) {
        Matcher parsed = FOLDER_NAME.matcher(name);
        return parsed.matches()
                ? Optional.of(new Part(Integer.parseInt(parsed.group(1)), Integer.parseInt(parsed.group(2))))
                        .filter(state.record().layout().allParts()::contains)
                : Optional.empty();
    }

    private void watch(Part part) {
        if (supervised.add(part)) {
            platform.scope().spawn(folder(part), () -> supervise(part));
        }
    }

    /** One task both runs the replica and deletes its folder, so a part that comes back never meets a deletion. */
    private void supervise(Part part) {
        do {
            runWhileWanted(part);
            // Checked at the moment of deletion, since this node may have been away ever since the move.
            while (!isWanted(part) && !copies.areAtTwoSites(part, state.record().replicas(part))) {
                state.changed().await(() -> isWanted(part), platform.tuning().engine().reconcileMillis);
            }
            if (!isWanted(part)) {
                platform.scheduler().offload(() -> platform.disk().delete(folder(part)));
                LOG.info("Deleted {}, which has moved to other nodes", folder(part));
            }
        } while (isWanted(part));
        supervised.remove(part);
    }

    private void runWhileWanted(Part part) {
        while (isWanted(part)) {
            Scope scope = platform.scope().child();
            R replica = factory.create(part, scope, folder(part));
            replicas.put(part, replica);
            scope.spawn(folder(part), () -> {
                try {
                    replica.run();
                } catch (TercetException e) {
                    LOG.warn("Restarting {}: {}", folder(part), e.getMessage());
                    platform.counters().increment(Counter.PART_RESTARTS);
                }
                scope.close();
            });
            scope.ended().thenRun(replica::release);
            state.changed().await(() -> scope.isClosed() || !isWanted(part));
            replicas.remove(part);
            scope.close();
            platform.scheduler().await(scope.ended());
            platform.scheduler().sleep(platform.tuning().cluster().partRestartMillis);
        }
    }

    private boolean isWanted(Part part) {
        return state.record().replicas(part).contains(state.self());
    }

    private String folder(Part part) {
        return folder(role, part);
    }

    public static String folder(String role, Part part) {
        return role + "/" + part.duty() + "-" + part.index();
    }
}
