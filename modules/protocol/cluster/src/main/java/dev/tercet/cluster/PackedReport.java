package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scrubber;
import dev.tercet.platform.Wire;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A {@link Report} as it travels. It is packed once, forwarded as it is, and unpacked only by nodes to which it is news.
 *
 * @param recordVersion of the cluster record that the node went by
 * @param replicas the lists that grow with the node's parts, as varints. Each epoch is the difference from the last.
 * @param rest the report without those lists
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record PackedReport(String node, int boot, long sequence, int recordVersion, byte[] replicas, byte[] rest) {
    private static final List<GraphReport.State> STATES = List.of(GraphReport.State.values());
    private static final List<Lead.Role> ROLES = List.of(Lead.Role.values());

    static PackedReport of(Report report, int recordVersion) {
        Packer packer = new Packer();
        packer.list(report.graphs(), packer::graph);
        packer.list(report.tallies(), packer::tally);
        packer.list(report.scrubbed(), packer::scrub);
        byte[] rest = Wire.encode(report.with(List.of(), List.of(), List.of()));
        return new PackedReport(
                report.node(), report.boot(), report.sequence(), recordVersion, packer.out.toArray(), rest);
    }

    Report unpack() {
        Unpacker in = new Unpacker(new PackedReader(replicas));
        return Wire.decode(rest, Report.class).with(in.list(in::graph), in.list(in::tally), in.list(in::scrub));
    }

    boolean isNewerThan(PackedReport other) {
        return boot != other.boot ? boot > other.boot : sequence > other.sequence;
    }

    private static final class Packer {
        private final PackedWriter out = new PackedWriter(512);
        private long lastEpoch;
        private String lastName = "";

        <T> void list(List<T> items, Consumer<T> item) {
            out.varint(items.size());
            items.forEach(item);
        }

        void graph(GraphReport graph) {
            out.varint(graph.part().duty()).varint(graph.part().index()).varint(STATES.indexOf(graph.state()));
            epochs(graph.logged(), graph.credited(), graph.durable());
            out.varint(graph.memoryBytes())
                    .varint(graph.diskBytes())
                    .varint(graph.missingBytes())
                    .varint(graph.work())
                    .varint(ROLES.indexOf(graph.lead().role()));
            if (graph.lead().leads()) {
                out.varint(graph.lead().busyMillis()).varint(graph.lead().ownMillis());
            }
        }

        void tally(TallyReport tally) {
            out.varint(tally.part().duty()).varint(tally.part().index());
            epochs(tally.applied(), tally.durable());
            out.varint((tally.stuck() ? 1 : 0) | (tally.follows() ? 2 : 0)).varint(tally.memoryBytes());
            bytes(tally.fingerprints());
        }

        /** The names are sorted, so each mostly begins like the last. */
        void scrub(Scrubber.Result result) {
            int shared = Math.max(
                    0, Arrays.mismatch(lastName.toCharArray(), result.name().toCharArray()));
            out.varint(shared);
            text(result.name().substring(shared));
            lastName = result.name();
            out.varint(result.ageSeconds() - Scrubber.Result.NEVER).varint(result.timesDamaged());
            text(Objects.requireNonNullElse(result.problem(), ""));
        }

        private void epochs(long... epochs) {
            for (long epoch : epochs) {
                long difference = epoch - lastEpoch;
                out.varint(difference << 1 ^ difference >> 63);
                lastEpoch = epoch;
            }
        }

        private void text(String text) {
            bytes(text.getBytes(StandardCharsets.UTF_8));
        }

        private void bytes(byte[] bytes) {
            out.varint(bytes.length);
            for (byte next : bytes) {
                out.fixed(next, 1);
            }
        }
    }

    private static final class Unpacker {
        private final PackedReader in;
        private long lastEpoch;
        private String lastName = "";

        Unpacker(PackedReader in) {
            this.in = in;
        }

        <T> List<T> list(Supplier<T> item) {
            List<T> items = new ArrayList<>();
            for (long left = in.varint(); left > 0; left--) {
                items.add(item.get());
            }
            return items;
        }

        GraphReport graph() {
            return new GraphReport(
                    part(),
                    STATES.get(atMost(STATES.size() - 1)),
                    epoch(),
                    epoch(),
                    epoch(),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    lead());
        }

        private Lead lead() {
            Lead.Role role = ROLES.get(atMost(ROLES.size() - 1));
            return role == Lead.Role.NONE ? Lead.NONE : new Lead(role, in.varint(), in.varint());
        }

        TallyReport tally() {
            Part part = part();
            long applied = epoch();
            long durable = epoch();
            long flags = in.varint();
            return new TallyReport(part, applied, durable, (flags & 1) != 0, in.varint(), bytes(), (flags & 2) != 0);
        }

        Scrubber.Result scrub() {
            lastName = lastName.substring(0, atMost(lastName.length())) + text();
            long ageSeconds = in.varint() + Scrubber.Result.NEVER;
            int timesDamaged = atMost(Integer.MAX_VALUE);
            String problem = text();
            return new Scrubber.Result(lastName, ageSeconds, timesDamaged, problem.isEmpty() ? null : problem);
        }

        private Part part() {
            return new Part(atMost(Integer.MAX_VALUE), atMost(Integer.MAX_VALUE));
        }

        private long epoch() {
            long zigzag = in.varint();
            lastEpoch += zigzag >>> 1 ^ -(zigzag & 1);
            return lastEpoch;
        }

        private String text() {
            return new String(bytes(), StandardCharsets.UTF_8);
        }

        private byte[] bytes() {
            long length = in.varint();
            PackedReader slice = in.slice(length);
            byte[] bytes = new byte[(int) length];
            for (int i = 0; i < length; i++) {
                bytes[i] = (byte) slice.fixed(1);
            }
            return bytes;
        }

        private int atMost(int limit) {
            long value = in.varint();
            if (value > limit) {
                throw new TercetException(ErrorCode.CORRUPT, "a number in a report is out of range");
            }
            return (int) value;
        }
    }
}
