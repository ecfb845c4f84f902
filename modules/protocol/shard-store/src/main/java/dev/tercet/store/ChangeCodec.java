package dev.tercet.store;

import dev.tercet.graph.Changes;
import dev.tercet.model.Sections;
import dev.tercet.model.Workers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * An epoch's payload in a change log: one of {@link Sections} for each {@link Changes}, in the order of their
 * application. The tag is the shard's number modulo 64, so a reader can skip other shards without decoding them.
 */
final class ChangeCodec {
    private ChangeCodec() {}

    static byte[] encode(List<Changes> changes, Workers workers) {
        List<byte[]> bodies = Arrays.asList(new byte[changes.size()][]);
        workers.forInput(changes.stream().mapToLong(Changes::size).sum())
                .forEach(changes.size(), i -> bodies.set(i, changes.get(i).encode()));
        ByteBuffer payload = ByteBuffer.allocate(Math.toIntExact(bodies.stream()
                .mapToLong(body -> Sections.HEADER_BYTES + body.length)
                .sum()));
        for (int i = 0; i < bodies.size(); i++) {
            Sections.put(payload, changes.get(i).shard() % Long.SIZE, bodies.get(i), bodies.get(i).length);
        }
        return payload.array();
    }

    /** @param looseEntries the changes that come after so many entries stay {@link Changes#packed} in the payload */
    static List<Changes> decode(byte[] payload, Collection<Integer> shards, long looseEntries) {
        List<Changes> changes = new ArrayList<>();
        long[] entries = {0};
        Sections.forEach(payload, tagsOf(shards), (_, bytes, offset, length) -> {
            Changes ofShard = Changes.decode(bytes, offset, length);
            if (shards.contains(ofShard.shard())) {
                entries[0] += ofShard.size();
                changes.add(
                        entries[0] > looseEntries
                                ? ofShard.packedIn(() -> Arrays.copyOfRange(bytes, offset, offset + length))
                                : ofShard);
            }
        });
        return changes;
    }

    /** @param visitor must not keep the changes, whose memory the next ones take */
    static void forEach(byte[] payload, Collection<Integer> shards, Consumer<Changes> visitor) {
        Changes.Reader reader = new Changes.Reader();
        Sections.forEach(payload, tagsOf(shards), (_, bytes, offset, length) -> {
            Changes ofShard = reader.read(bytes, offset, length);
            if (shards.contains(ofShard.shard())) {
                visitor.accept(ofShard);
            }
        });
    }

    /** Visits only the changes that lower dates. Most epochs have none, and then nothing is decoded. */
    static void forEachLowering(byte[] payload, Consumer<Changes> visitor) {
        Sections.forEach(payload, Sections.ALL, (_, bytes, offset, length) -> {
            if (Changes.lowersDates(bytes, offset)) {
                visitor.accept(Changes.decode(bytes, offset, length));
            }
        });
    }

    /**
     * Whether two payloads do the same to every shard's checksum. Their bytes may differ even so: an older format logged
     * ages apart from their entries, and a file that is far ahead of a rewound shard has let some dates fade.
     */
    static boolean haveSameEffect(byte[] one, byte[] other) {
        return Arrays.equals(one, other) || checksumsAfter(one).equals(checksumsAfter(other));
    }

    private static long tagsOf(Collection<Integer> shards) {
        long tags = 0;
        for (int shard : shards) {
            tags |= 1L << (shard % Long.SIZE);
        }
        return tags;
    }

    private static Map<Integer, Long> checksumsAfter(byte[] payload) {
        Map<Integer, Long> byShard = new TreeMap<>();
        Sections.forEach(payload, Sections.ALL, (_, bytes, offset, length) -> {
            Changes changes = Changes.decode(bytes, offset, length);
            byShard.put(changes.shard(), changes.checksumAfter());
        });
        return byShard;
    }
}
