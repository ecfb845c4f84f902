package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Bulk;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BulkFilesTest {
    private static final long EPOCH = 7;
    private static final Bulk.Ask ASK = new Bulk.Ask(new Part(0, 0), EPOCH, 0, 16);

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");
    private final Platform platform = machine.boot();
    private int damages;
    private final BulkFiles files = new BulkFiles(platform, "bulk", () -> damages++);

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aReaderThatComesTooEarlyDestroysNothing() {
        CompletableFuture<Boolean> written = machine.start(this::write);
        machine.run(() -> {
            while (!files.has(EPOCH)) {
                assertThatThrownBy(() -> served(false)).hasMessageContaining("lacks the credits");
                platform.scheduler().offload(() -> {});
            }
        });
        world.await(written);

        assertThat(machine.call(() -> served(true))).containsExactly(1, 3, Bulk.Piece.END.bucket());
        assertThat(damages).isZero();
    }

    @Test
    void aDamagedFileIsGivenUpAndItsCreditsAreAskedForAgain() {
        machine.call(this::write);
        machine.disk().flipBit("bulk/" + EPOCH, machine.disk().read("bulk/" + EPOCH).length - 1);

        assertThatThrownBy(() -> machine.call(() -> served(true))).hasMessageContaining("damaged");
        assertThat(damages).isOne();
        assertThat(machine.disk().files()).noneMatch(path -> path.startsWith("bulk/"));
    }

    private boolean write() {
        try (BulkFiles.Draft draft = files.draft(EPOCH)) {
            for (int bucket : new int[] {3, 20, 1}) {
                platform.scheduler().offload(() -> draft.add(new Bulk.Piece(bucket, 1, new byte[] {1})));
            }
            draft.keep();
        }
        return true;
    }

    private List<Integer> served(boolean isLogged) {
        List<Integer> buckets = new ArrayList<>();
        files.serve(ASK, () -> isLogged, piece -> buckets.add(piece.bucket()));
        return buckets;
    }
}
