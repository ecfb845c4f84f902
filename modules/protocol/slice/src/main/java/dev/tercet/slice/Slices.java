package dev.tercet.slice;

import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Feeds;
import dev.tercet.platform.Platform;

/** The slices that this node hosts. */
public final class Slices {
    private final Membership membership;
    private final HostedParts<Slice> hosted;

    public Slices(Platform platform, Membership membership, Feeds feeds) {
        this.membership = membership;
        this.hosted = new HostedParts<>(
                platform,
                membership.state(),
                membership.peers(),
                HostedParts.SLICES,
                (part, scope, folder) -> new Slice(platform, membership, feeds, part, scope, folder));
        new SliceQuestions(membership.network(), hosted, platform.tuning().slice().epochWaitMillis);
        EdgeScan.serve(membership.network(), hosted, platform.tuning().slice().epochWaitMillis);
        Patches.serve(membership.network(), hosted);
        new SiteGraph(platform, membership);
    }

    public void start() {
        membership
                .reporter()
                .slices(() -> hosted.all().stream()
                        .flatMap(slice -> slice.report().stream())
                        .toList());
        hosted.start();
    }
}
