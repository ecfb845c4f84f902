package dev.tercet.simulation;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Single faults, each of which returns what it did. None ends by itself. */
final class Faults {
    private static final Logger LOG = LoggerFactory.getLogger(Faults.class);
    private static final List<Long> CLOCK_ERRORS_MILLIS =
            List.of(3_000L, -3_000L, 40_000L, -40_000L, 7_200_000L, -7_200_000L);

    private final Cluster cluster;
    private final World world;
    private final Map<String, Machine.Backup> backups = new HashMap<>();

    Faults(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    /** Keeps some disks as they are now, to bring them back later. */
    void backUp() {
        for (Machine machine : cluster.liveMachines()) {
            if (!backups.containsKey(machine.name()) || cluster.oneIn(2)) {
                backups.put(machine.name(), machine.backUp());
            }
        }
    }

    String stopNode(Machine machine) {
        return machine.name()
                + switch (machine.isUp() ? cluster.random.nextInt(5) : 0) {
                    case 0 -> did(machine::kill, " is killed");
                    case 1 -> did(machine::pause, " is paused");
                    case 2 -> did(machine::isolate, " is isolated");
                    case 3 -> did(machine::losePower, " loses power");
                    default ->
                        did(
                                () -> machine.losePowerAtWrite(1 + cluster.random.nextInt(30)),
                                " will lose power in mid-write");
                };
    }

    String stopInOrder(Machine machine) {
        var _ = cluster.ask(
                machine,
                engine -> {
                    engine.handOver();
                    return true;
                },
                () -> 0);
        return did(machine::kill, machine.name() + " has handed its work over, and stops");
    }

    /** So slow that its neighbours take its work, even under the simulation's light load. */
    String crawl(Machine machine) {
        return did(() -> machine.setSlowness(500), machine.name() + " crawls");
    }

    String reviveNode(Machine machine) {
        machine.reconnect();
        machine.freeDisk();
        return machine.name()
                + (machine.isUp() ? did(machine::resume, " is back") : did(() -> cluster.boot(machine), " restarts"));
    }

    /** Kills the node too. */
    String replaceOrCorruptDisk(Machine machine) {
        Machine.Backup backup = backups.get(machine.name());
        return machine.name()
                + switch (cluster.random.nextInt(backup == null ? 2 : 4)) {
                    case 0 -> did(machine::wipe, " loses its disk");
                    case 1 -> did(machine::corrupt, " has a corrupt disk");
                    default -> did(() -> machine.rollBack(Objects.requireNonNull(backup)), " gets an old disk");
                };
    }

    String fillDisk(Machine machine) {
        machine.fillDisk(cluster.random.nextInt(2_000));
        return machine.name() + " runs out of disk";
    }

    String breakLink() {
        int a = cluster.pick(cluster.liveSites());
        int b = cluster.pick(
                cluster.liveSites().stream().filter(site -> site != a).toList());
        return "link " + a + "-" + b
                + switch (cluster.random.nextInt(3)) {
                    case 0 -> did(() -> world.cutLink(a, b), " is cut");
                    case 1 -> did(() -> world.cutOneWay(a, b), " is cut one way");
                    default ->
                        did(() -> world.starveLink(a, b, cluster.pick(List.of(0.002, 0.01, 0.03))), " is starved");
                };
    }

    /** One node loses whole sites, or a neighbour, or any of its peers. No other connection is affected. */
    String losePeers(Machine machine) {
        List<Machine> peers =
                cluster.liveMachines().stream().filter(peer -> peer != machine).toList();
        List<Integer> sites = cluster.liveSites().stream()
                .filter(site -> site != machine.site() && !cluster.oneIn(4))
                .toList();
        List<Machine> lost = switch (cluster.random.nextInt(3)) {
            case 0 -> peers.stream().filter(peer -> sites.contains(peer.site())).toList();
            case 1 ->
                List.of(cluster.pick(peers.stream()
                        .filter(peer -> peer.site() == machine.site())
                        .toList()));
            default -> peers.stream().filter(_ -> cluster.oneIn(2)).toList();
        };
        String how = cluster.pick(List.of("loses", "loses", "cannot hear", "is not heard by"));
        for (Machine peer : lost) {
            if (!how.equals("cannot hear")) {
                machine.lose(peer);
            }
            if (!how.equals("is not heard by")) {
                peer.lose(machine);
            }
        }
        return machine.name() + " " + how + " "
                + lost.stream().map(Machine::name).toList();
    }

    String split(List<Integer> side) {
        for (int inside : side) {
            IntStream.range(0, cluster.sites())
                    .filter(site -> !side.contains(site))
                    .forEach(site -> world.cutLink(inside, site));
        }
        return "sites " + side + " are cut off";
    }

    String cutPower(List<Machine> machines) {
        machines.forEach(Machine::losePower);
        return machines.stream().map(Machine::name).toList() + " lose power";
    }

    String stepClocks(int site) {
        long errorMillis = cluster.pick(CLOCK_ERRORS_MILLIS);
        List<Machine> machines =
                cluster.oneIn(3) ? List.of(cluster.pick(cluster.machines(site))) : cluster.machines(site);
        machines.forEach(machine -> machine.setClockOffset(errorMillis));
        return "the clocks of " + machines.stream().map(Machine::name).toList() + " are off by " + errorMillis + " ms";
    }

    String loseMessages() {
        int percent = cluster.pick(List.of(1, 4, 15, 40));
        world.makeFlaky(percent);
        return percent + "% of all messages are lost or late";
    }

    String slowDown(Machine machine) {
        machine.setSlowness(cluster.pick(List.of(30, 300)));
        return machine.name() + " computes and writes slowly";
    }

    static String announce(String event) {
        LOG.info("Fault: {}", event);
        return event;
    }

    private static String did(Runnable fault, String description) {
        fault.run();
        return description;
    }
}
