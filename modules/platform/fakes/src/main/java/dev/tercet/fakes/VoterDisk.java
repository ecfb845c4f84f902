package dev.tercet.fakes;

/**
 * One voter's copy of the registry. Committed writes form one sequence, so a position in it stands for the content.
 *
 * @param world the seed of the world whose registry it is a copy of
 * @param epoch of the last leader that the voter followed
 */
record VoterDisk(long world, long epoch, long writes) {
    static final VoterDisk EMPTY = new VoterDisk(0, 0, 0);

    boolean isAheadOf(VoterDisk other) {
        return epoch != other.epoch ? epoch > other.epoch : writes > other.writes;
    }
}
