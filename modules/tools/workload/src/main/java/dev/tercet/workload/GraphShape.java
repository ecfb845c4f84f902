package dev.tercet.workload;

import java.util.Map;

/**
 * What a recount measured of a graph.
 *
 * @param repeats the share of records that brought no new edge
 */
public record GraphShape(
        long records,
        long subscribers,
        long edges,
        long triangles,
        double repeats,
        double meanDegree,
        long largestDegree,
        double trianglesPerEdge) {
    public static GraphShape of(Spec spec, long fromRecord, long untilRecord) {
        Records records = Records.of(spec, fromRecord, untilRecord);
        return of(records, new Recount(records, Map.of()));
    }

    static GraphShape of(Records records, Recount recount) {
        long subscribers = recount.subscribers().numbers().count();
        Workload.Totals totals = recount.atTheEnd();
        return new GraphShape(
                records.size(),
                subscribers,
                totals.edges(),
                totals.triangles(),
                Mix.share(records.size() - totals.edges(), records.size()),
                Mix.share(2 * totals.edges(), subscribers),
                recount.largestDegree(),
                Mix.share(totals.triangles(), totals.edges()));
    }
}
