package dev.tercet.closing;

import dev.tercet.closing.CountingCost.Measured;
import dev.tercet.model.Crc;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Signal;
import dev.tercet.platform.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a {@link CountingCost} outlast restarts and the loss of a leader. It is kept in the replica's folder, and every
 * replica takes that of any other which has measured more. Only the pace of expiry goes by it, so a file that is lost or
 * damaged is passed over.
 */
final class CostKeeper {
    static final Rpc<Part, Measured> MEASURED = new Rpc<>("graph.measured", Part.class, Measured.class);

    private static final Logger LOG = LoggerFactory.getLogger(CostKeeper.class);
    private static final String FILE = "cost-1";

    private final Surroundings node;
    private final Platform platform;
    private final Part part;
    private final String folder;
    private final CountingCost cost;
    private final Signal roleBegun;
    private boolean hasNewRole;
    private Measured saved = Measured.NOTHING;

    CostKeeper(Surroundings node, Part part, String folder, CountingCost cost) {
        this.node = node;
        this.platform = node.platform();
        this.part = part;
        this.folder = folder;
        this.cost = cost;
        this.roleBegun = new Signal(platform.scheduler());
    }

    void noteNewRole() {
        hasNewRole = true;
        roleBegun.fire();
    }

    void run() {
        saved = read();
        cost.takeIfMore(saved);
        while (true) {
            roleBegun.await(() -> hasNewRole, platform.tuning().closing().saveCostMillis);
            hasNewRole = false;
            node.state().record().replicas(part).stream()
                    .filter(other -> !other.equals(node.state().self()))
                    .filter(node.peers()::isAlive)
                    .forEach(other -> cost.takeIfMore(measuredAt(other)));
            Measured measured = cost.measured();
            if (measured.exceeds(saved)) {
                save(measured);
            }
        }
    }

    private Measured measuredAt(String other) {
        try {
            long timeoutMillis = platform.tuning().deadlines().nodeSilenceMillis;
            return platform.scheduler().await(node.crossSite().call(other, MEASURED, part, timeoutMillis));
        } catch (TercetException unknown) {
            return Measured.NOTHING;
        }
    }

    private Measured read() {
        Disk disk = platform.disk();
        try {
            return decode(platform.scheduler()
                    .offload(() -> disk.list(folder).contains(FILE) ? disk.readAll(path()) : new byte[0]));
        } catch (TercetException unreadable) {
            return Measured.NOTHING;
        }
    }

    private void save(Measured measured) {
        byte[] bytes = encode(measured);
        try {
            platform.scheduler().offload(() -> platform.disk().replace(path(), bytes));
            saved = measured;
        } catch (TercetException e) {
            LOG.debug("Could not save {}: {}", path(), e.getMessage());
        }
    }

    private String path() {
        return folder + "/" + FILE;
    }

    static byte[] encode(Measured measured) {
        byte[] body = Wire.encode(measured);
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(Crc.of(body))
                .put(body)
                .array();
    }

    static Measured decode(byte[] bytes) {
        byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
        boolean isIntact = body.length > 0 && ByteBuffer.wrap(bytes).getInt() == Crc.of(body);
        return isIntact ? Wire.decode(body, Measured.class) : Measured.NOTHING;
    }
}
