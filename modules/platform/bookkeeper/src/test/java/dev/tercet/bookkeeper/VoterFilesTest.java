package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter's folder as ZooKeeper leaves it: an empty and a real snapshot, and a log of three files over two epochs. */
class VoterFilesTest {
    private static final long EPOCH = 1L << 32;

    @TempDir
    private Path folder;

    private Path state;
    private String newest;

    @BeforeEach
    void write() throws IOException {
        ZooKeeperSettings.apply(Credentials.NONE);
        state = VoterFiles.stateIn(folder);
        VoterFiles.createEmpty(folder);
        VoterFiles files = VoterFiles.open(folder);
        DataTree tree = new DataTree();
        log(files, tree, EPOCH + 1, EPOCH + 2);
        files.save(tree, new ConcurrentHashMap<>(), false);
        files.rollLog();
        log(files, tree, EPOCH + 3, EPOCH + 4);
        files.rollLog();
        files.recordAcceptedEpoch(2);
        files.recordCurrentEpoch(2);
        log(files, tree, 2 * EPOCH + 1, 2 * EPOCH + 2);
        files.close();
        newest = load().orElseThrow();
        assertThat(newest).isEqualTo(describe(tree, "2", "2"));
    }

    private static void log(VoterFiles files, DataTree tree, long... zxids) throws IOException {
        for (long zxid : zxids) {
            TxnHeader header = new TxnHeader(1, 1, zxid, 0, ZooDefs.OpCode.create);
            CreateTxn create = new CreateTxn("/" + zxid, new byte[] {7}, ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
            files.append(new Request(1, 1, header.getType(), header, create, zxid));
            files.commit();
            tree.processTxn(header, create);
        }
    }

    @Test
    void nothingIsLoggedAfterAFailedWriteUntilTheVoterStartsAgain() throws IOException {
        VoterFiles files = VoterFiles.open(folder);
        long next = 2 * EPOCH + 3;
        Path obstacle = Files.createDirectory(state.resolve("log." + Long.toHexString(next)));
        assertThatThrownBy(() -> log(files, new DataTree(), next)).isInstanceOf(IOException.class);
        Files.delete(obstacle);

        assertThatThrownBy(() -> log(files, new DataTree(), next + 1)).isInstanceOf(IOException.class);
        assertThat(files.hasFailed()).isTrue();
        files.close();
        assertThat(load()).contains(newest);
    }

    @Test
    void anyFlippedBitTruncationOrDeletionGivesTheNewestStateOrNone() throws IOException {
        int refusals = 0;
        for (Path file : Disks.filesIn(state)) {
            byte[] padded = Files.readAllBytes(file);
            byte[] good = Arrays.copyOf(padded, Math.min(padded.length, Disks.usedBytes(file) + 16));
            Files.write(file, good);
        }
        for (Path file : Disks.filesIn(state)) {
            byte[] good = Files.readAllBytes(file);
            for (int offset = 0; offset < good.length; offset++) {
                Files.write(file, good);
                Disks.flipBit(file, offset, offset % 8);
                refusals += check("a bit of byte " + offset + " of " + file.getFileName());
                Files.write(file, Arrays.copyOf(good, offset));
                refusals += check("only " + offset + " bytes of " + file.getFileName());
            }
            Files.deleteIfExists(file);
            refusals += check("no " + file.getFileName());
            Files.write(file, good);
        }
        assertThat(refusals).isGreaterThan(1000);
    }

    private int check(String damage) throws IOException {
        Optional<String> loaded = load();
        loaded.ifPresent(found -> assertThat(found).as(damage).isEqualTo(newest));
        return loaded.isPresent() ? 0 : 1;
    }

    /** If these counted as damage, one power cut could take every voter. */
    @Test
    void whatAPowerCutLeavesIsNoDamage() throws IOException {
        Path manifest = state.resolve(VoterManifest.FILE);
        Path log = Disks.newest(state, "log");
        byte[] whole = Files.readAllBytes(log);
        int end = Disks.usedBytes(log);
        Files.write(manifest, new VoterManifest(EPOCH + 2, 2 * EPOCH + 1, 3, 2, 2).encode());
        Files.write(state.resolve("unfinished-snapshot"), new byte[9]);
        Files.write(state.resolve("log.200000003"), new byte[0]);
        assertThat(load()).contains(newest);

        for (int lost = 1; lost < 60; lost++) {
            Arrays.fill(whole, end - lost, end, (byte) 0);
            Files.write(log, Arrays.copyOf(whole, lost % 2 == 0 ? end + 99 : end - lost));
            assertThat(load()).as("without the last %d bytes", lost).isPresent();
        }
    }

    @Test
    void theLeaderMayHaveTheLogTruncated() throws IOException {
        VoterFiles files = VoterFiles.open(folder);
        assertThat(files.truncateLog(EPOCH + 3)).isTrue();
        files.close();
        assertThat(load().orElseThrow()).startsWith(Long.toHexString(EPOCH + 3));
    }

    /** Here the end of a file is lost, and the next file begins a new epoch, so the numbers show no gap. */
    @Test
    void damageAfterTheCheckFailsZooKeepersOwnLoad() throws IOException {
        VoterFiles files = VoterFiles.open(folder);
        Path log = state.resolve("log.100000003");
        Disks.truncate(log, Disks.usedBytes(log) - 1);
        assertThatThrownBy(() -> files.restore(new DataTree(), new ConcurrentHashMap<>(), (_, _, _) -> {}))
                .hasMessageContaining("1 transactions");
        assertThat(files.hasFailed()).isTrue();
    }

    @Test
    void theStoredFormatsStayAsTheyAre() {
        assertThat(HexFormat.of().formatHex(new VoterManifest(1, 2, 3, 4, 5).encode()))
                .isEqualTo("00000000000000010000000000000002000000000000000300000000000000040000000000000005541cb906");
        assertThat(new Label("oslo-1", 0xabc).encode())
                .isEqualTo("format=1 node=oslo-1 cluster=0000000000000abc crc=351692dd\n".repeat(2));
    }

    @Test
    void aLabelSurvivesAnyOneFlippedBit() throws IOException {
        Label label = new Label("oslo-1", 0xabc);
        for (int bit = 0; bit < 8 * label.encode().length(); bit++) {
            Files.writeString(folder.resolve(Label.FILE), label.encode());
            Disks.flipBit(folder.resolve(Label.FILE), bit / 8, bit % 8);
            assertThat(Label.read(folder)).contains(label);
        }
    }

    /** Empty if the voter would count as empty. The check alone must find all damage, since a scrub does no more. */
    private Optional<String> load() throws IOException {
        VoterFiles files;
        try {
            files = VoterFiles.open(folder);
        } catch (TercetException damage) {
            assertThat(damage.code()).isEqualTo(ErrorCode.CORRUPT);
            return Optional.empty();
        }
        DataTree tree = new DataTree();
        files.restore(tree, new ConcurrentHashMap<>(), (_, _, _) -> {});
        files.close();
        return Optional.of(
                describe(tree, Disks.text(state.resolve("currentEpoch")), Disks.text(state.resolve("acceptedEpoch"))));
    }

    private static String describe(DataTree tree, String currentEpoch, String acceptedEpoch) {
        List<String> nodes = tree.getNode("/").getChildren().stream().sorted().toList();
        return Long.toHexString(tree.lastProcessedZxid) + " " + nodes + " " + currentEpoch + " " + acceptedEpoch;
    }
}
