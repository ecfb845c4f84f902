package dev.tercet.store;

import dev.tercet.graph.Changes;
import dev.tercet.model.Sections;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * An epoch's payload in a change log: one of {@link Sections} for each {@link Changes}, in the order of their
 * application. The tag is the shard's number modulo 64, so a reader can skip other shards without decoding them.
 */
final class ChangeCodec {
    private ChangeCodec() {}

    static byte[] encode(List<Changes> changes) {
        ByteArrayOutputStream payload = new ByteArrayOutputStream();
        for (Changes ofShard : changes) {
            byte[] body = ofShard.encode();
            payload.writeBytes(Sections.of(ofShard.shard() % Long.SIZE, body, body.length));
        }
        return payload.toByteArray();
    }

    static List<Changes> decode(byte[] payload, Collection<Integer> shards) {
        long tags = 0;
        for (int shard : shards) {
            tags |= 1L << (shard % Long.SIZE);
        }
        List<Changes> changes = new ArrayList<>();
        Sections.forEach(payload, tags, (_, bytes, offset, length) -> {
            Changes ofShard = Changes.decode(Arrays.copyOfRange(bytes, offset, offset + length));
            if (shards.contains(ofShard.shard())) {
                changes.add(ofShard);
            }
        });
        return changes;
    }
}
