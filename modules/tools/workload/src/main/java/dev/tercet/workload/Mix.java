package dev.tercet.workload;

import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Where records come from, measured on a sample.
 *
 * @param outside the share that involve a number outside every prefix
 * @param awayFromHome the share that arrive at neither home
 * @param packedBytes of one copy of a record, as it travels between sites
 */
public record Mix(double acrossHomes, double outside, double awayFromHome, double packedBytes) {
    private static final int SAMPLED_PIECES = 100;

    static Mix of(Spec spec, Records records) {
        Homes homes = spec.homes();
        List<Records.Piece> pieces = new ArrayList<>(records.pieces());
        Collections.shuffle(pieces, new Random(1));
        double sampled = 0;
        long across = 0;
        long outside = 0;
        long away = 0;
        long bytes = 0;
        for (Records.Piece piece : pieces.subList(0, Math.min(SAMPLED_PIECES, pieces.size()))) {
            long[] ends = piece.ends().get();
            sampled += piece.records();
            bytes += new EdgeCodec(homes).encode(Edges.wrap(ends)).length;
            for (int i = 0; i < ends.length; i += 2) {
                int first = homes.of(ends[i]);
                int second = homes.of(ends[i + 1]);
                across += first != second ? 1 : 0;
                outside += homes.hasPrefix(ends[i]) && homes.hasPrefix(ends[i + 1]) ? 0 : 1;
                away += first != piece.site() && second != piece.site() ? 1 : 0;
            }
        }
        return new Mix(share(across, sampled), share(outside, sampled), share(away, sampled), share(bytes, sampled));
    }

    /** Rounded to four decimals. A share of nothing is 0. */
    static double share(double part, double whole) {
        return whole == 0 ? 0 : Math.round(part / whole * 1e4) / 1e4;
    }
}
