package dev.tercet.platform.tuning;

import java.util.random.RandomGenerator;

/** Chooses the values of a {@link Tuning}: the shipped ones, or others that must work as well. */
public interface Draw {
    Draw SHIPPED = new Draw() {
        @Override
        public long within(long shipped, long least, long most) {
            return shipped;
        }

        @Override
        public boolean cramped() {
            return false;
        }
    };

    long within(long shipped, long least, long most);

    /** Whether buffers, files and horizons are tiny, so that a trickle of records fills them as a heavy load would. */
    boolean cramped();

    /** Bytes that are read back in a millisecond. With a low rate, a test's small graph takes as long as a huge one. */
    default long readBackRate(long shipped) {
        return shipped;
    }

    static Draw random(RandomGenerator random, boolean cramped) {
        return new Draw() {
            @Override
            public long within(long shipped, long least, long most) {
                return random.nextLong(least, most + 1);
            }

            @Override
            public boolean cramped() {
                return cramped;
            }
        };
    }
}
