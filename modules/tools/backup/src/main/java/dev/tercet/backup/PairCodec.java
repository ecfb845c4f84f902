package dev.tercet.backup;

import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Packs pairs into blocks, each of which can be read by itself. Each number is a zigzag varint of its difference from
 * the same number of the pair before, so sorted pairs take few bytes. The lowest bits of the second number may be set
 * apart, if they are not sorted. They then follow as a varint: 0 if they are as in the pair before, or else 1 more than they are.
 */
final class PairCodec {
    private PairCodec() {}

    static final class Writer implements PairSink {
        private final int blockBytes;
        private final int lowBits;
        private final Consumer<byte[]> blocks;
        private PackedWriter block = new PackedWriter(0);
        private long lastFirst;
        private long lastSecond;

        Writer(int blockBytes, int lowBits, Consumer<byte[]> blocks) {
            this.lowBits = lowBits;
            this.blockBytes = blockBytes;
            this.blocks = blocks;
        }

        @Override
        public void add(long first, long second) {
            block.varint(zigzag(first - lastFirst)).varint(zigzag((second >> lowBits) - (lastSecond >> lowBits)));
            if (lowBits > 0) {
                long mask = (1L << lowBits) - 1;
                block.varint(((second ^ lastSecond) & mask) == 0 ? 0 : (second & mask) + 1);
            }
            lastFirst = first;
            lastSecond = second;
            if (block.size() >= blockBytes) {
                flush();
            }
        }

        void flush() {
            if (block.size() > 0) {
                blocks.accept(block.toArray());
                block = new PackedWriter(0);
                lastFirst = 0;
                lastSecond = 0;
            }
        }
    }

    static Pairs read(Iterator<byte[]> blocks, int lowBits) {
        return new Pairs() {
            private PackedReader block = new PackedReader(new byte[0]);

            @Override
            boolean next() {
                while (!block.hasMore()) {
                    if (!blocks.hasNext()) {
                        return false;
                    }
                    block = new PackedReader(blocks.next());
                    first = 0;
                    second = 0;
                }
                first += unzigzag(block.varint());
                second += unzigzag(block.varint()) << lowBits;
                long low = lowBits > 0 ? block.varint() : 0;
                second = low == 0 ? second : second >> lowBits << lowBits | low - 1;
                return true;
            }
        };
    }

    static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    static long unzigzag(long code) {
        return code >>> 1 ^ -(code & 1);
    }
}
