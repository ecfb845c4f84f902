package dev.tercet.model;

import java.util.ArrayList;
import java.util.List;

/**
 * One complete set of slices and tallies. Every generation computes the same answers from the same logs, so the plan
 * changes by letting a new one catch up beside the old.
 *
 * @param hosts by site, then by part: the replica nodes that each run that part's slice and tally. Retired sites have
 *     none.
 */
public record Generation(int id, Plan plan, List<List<List<String>>> hosts) {
    public int parts(int site) {
        return hosts.get(site).size();
    }

    public List<String> replicas(int site, int part) {
        return hosts.get(site).get(part);
    }

    /** The part whose tally keeps this subscriber. */
    public Part tallyOf(long subscriber, Homes homes, long seed) {
        int site = plan.tallySites().get(homes.of(subscriber));
        return new Part(id, site, Numbers.part(subscriber, seed, parts(site)));
    }

    public List<Part> allParts() {
        List<Part> all = new ArrayList<>();
        for (int site = 0; site < hosts.size(); site++) {
            for (int index = 0; index < parts(site); index++) {
                all.add(new Part(id, site, index));
            }
        }
        return all;
    }
}
