package dev.tercet.fakes;

import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Registry;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that outlasts the processes of a {@link World}: files, ledgers and the registry. It can be written as JSON, so a
 * later release can be started on what an earlier one has stored.
 */
public record StoppedWorld(
        long nowMillis,
        Map<String, Stored> machines,
        Map<Long, Ledgers.Author> authors,
        Map<String, Registry.Document> documents) {
    public record Stored(Map<String, byte[]> files, Map<Long, Ledger> ledgers) {}

    public record Ledger(Map<Long, byte[]> entries, long confirmed) {}

    /** No machine may be up. */
    public static StoppedWorld of(World world) {
        Map<String, Stored> machines = new TreeMap<>();
        for (Machine machine : world.machines()) {
            Map<String, byte[]> files = new TreeMap<>();
            machine.disk()
                    .files()
                    .forEach(path -> files.put(path, machine.disk().read(path)));
            Map<Long, Ledger> ledgers = new TreeMap<>();
            machine.bookie.ledgers.forEach(
                    (id, held) -> ledgers.put(id, new Ledger(new TreeMap<>(held.entries), held.confirmed)));
            machines.put(machine.name(), new Stored(files, ledgers));
        }
        return new StoppedWorld(world.nowMillis(), machines, new TreeMap<>(world.ledgerAuthors), world.documents());
    }

    /** @param world a new one with the same machines, whose time then goes on from the stop */
    public void putInto(World world) {
        world.runFor(nowMillis - world.nowMillis());
        machines.forEach((name, stored) -> {
            Machine machine = world.machine(name);
            stored.files.forEach(machine.disk()::write);

            stored.ledgers.forEach((id, ledger) -> {
                machine.bookie.create(id);
                ledger.entries.forEach((entry, bytes) -> machine.bookie.append(id, entry, bytes, ledger.confirmed));
            });
        });
        world.ledgerAuthors.putAll(authors);
        world.nextLedgerId = Collections.max(authors.keySet()) + 1;
        documents.forEach(world::putDocument);
    }
}
