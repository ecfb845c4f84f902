package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one replica of a role running for each part that this node hosts, and deletes those of replaced generations. */
public final class HostedParts<R extends HostedParts.Replica> {
    public static final String SLICES = "slices";

    private static final Pattern FOLDER_NAME = Pattern.compile("(\\d{1,9})-\\d+");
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
    private final Peers peers;
    private final String role;
    private final Factory<R> factory;
    private final Map<Part, R> replicas = new LinkedHashMap<>();
    private final Map<String, Part> supervised = new LinkedHashMap<>();

    /** @param role names the folder that holds the replicas' folders */
    public HostedParts(Platform platform, ClusterState state, Peers peers, String role, Factory<R> factory) {
        this.platform = platform;
        this.state = state;
        this.peers = peers;
        this.role = role;
        this.factory = factory;
    }

    public void start() {
        platform.scope().spawn(role, () -> {
            while (true) {
                ClusterRecord record = state.record();
                for (Part part : record.partsOf(state.self())) {
                    if (supervised.putIfAbsent(folder(part), part) == null) {
                        platform.scope().spawn(folder(part), () -> supervise(part));
                    }
                }
                state.changed().await(() -> state.record().version() != record.version());
            }
        });
        platform.scope().spawn("delete old " + role, this::keepDeletingOldGenerations);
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

    private void supervise(Part part) {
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
        supervised.remove(folder(part));
    }

    private boolean isWanted(Part part) {
        return state.record().generation(part.generation()).isPresent();
    }

    private void keepDeletingOldGenerations() {
        Disk disk = platform.disk();
        while (true) {
            ClusterRecord record = state.record();
            int running = supervised.size();
            for (String name : platform.scheduler().offload(() -> disk.list(role))) {
                String folder = role + "/" + name;
                if (isOfReplacedGeneration(name) && !supervised.containsKey(folder)) {
                    state.changed().await(this::isSuccessorVerified);
                    platform.scheduler().offload(() -> disk.delete(folder));
                }
            }
            state.changed().await(() -> state.record().version() != record.version() || supervised.size() != running);
        }
    }

    /**
     * A generation that the registry has yet to hear of means that the registry has lost its newest state. The folder may
     * then hold the only edges that are left, and a new generation with its number must not write into it.
     */
    private boolean isOfReplacedGeneration(String name) {
        Matcher parsed = FOLDER_NAME.matcher(name);
        if (!parsed.matches()) {
            return false;
        }
        int generation = Integer.parseInt(parsed.group(1));
        ClusterRecord record = state.record();
        if (generation > record.newest().id()) {
            throw platform.scheduler()
                    .halt(role + "/" + name + " is newer than any generation in the registry, which has lost data");
        }
        return generation < record.generations().getFirst().id();
    }

    /** Checked at the moment of deletion, since this node may have been away ever since the switch. */
    private boolean isSuccessorVerified() {
        Progress progress = state.progress();
        return state.record()
                .generation(progress.generation())
                .filter(answering -> answering.allParts().stream()
                        .allMatch(part -> peers.hasVerifiedCopy(part, progress.archived())))
                .isPresent();
    }

    private String folder(Part part) {
        return folder(role, part);
    }

    static String folder(String role, Part part) {
        return role + "/" + part.generation() + "-" + part.index();
    }
}
