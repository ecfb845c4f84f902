package dev.tercet.local;

import dev.tercet.model.Json;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The process that runs a cluster's {@link Wan}. It follows the {@link Orders} file, and publishes byte counts. When
 * the cluster's owner ends or its folder is deleted, it takes the nodes with it.
 */
public final class Emulator {
    static final String NAME = "links";
    private static final long POLL_MS = 50;
    private static final int POLLS_PER_COUNT = 4;

    private Emulator() {}

    /** @param arguments the cluster's folder */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Folder folder = new Folder(Path.of(arguments[0]));
        Path realRoot = folder.root().toRealPath();
        Layout first = Folder.read(folder.orders(), Orders.class).layout();
        try (ServerSocket _ = first.block().claim();
                Wan wan = new Wan(first.topology(), Runtime.getRuntime().availableProcessors())) {
            followWhileOwnerLives(folder, wan);
        } catch (NoSuchFileException e) {
            System.err.println(e.getFile() + " is gone, so the cluster ends");
        }
        Daemon.killOthers(realRoot);
    }

    private static void followWhileOwnerLives(Folder folder, Wan wan) throws IOException, InterruptedException {
        String obeyed = null;
        Long owner = null;
        for (long poll = 0; owner == null || ProcessHandle.of(owner).isPresent(); poll++) {
            if (poll % POLLS_PER_COUNT == 0) {
                Folder.write(folder.counters(), wan.counters());
            }
            String text = Files.readString(folder.orders());
            if (!text.equals(obeyed)) {
                Orders orders = Json.MAPPER.readValue(text, Orders.class);
                wan.apply(orders.layout(), orders.faults());
                owner = orders.ownerPid();
                obeyed = text;
                Folder.replace(folder.obeyed(), text);
            }
            Thread.sleep(POLL_MS);
        }
    }
}
