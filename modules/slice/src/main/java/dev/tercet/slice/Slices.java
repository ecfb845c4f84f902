package dev.tercet.slice;

import dev.tercet.membership.HostedParts;
import dev.tercet.membership.Membership;
import dev.tercet.model.Part;
import dev.tercet.route.Feeds;
import dev.tercet.runtime.Platform;
import java.util.HashSet;
import java.util.Set;

/** The slices that this node hosts. */
public final class Slices {
    private final Membership membership;
    private final HostedParts<Slice> hosted;

    public Slices(Platform platform, Membership membership, Feeds feeds) {
        this.membership = membership;
        Set<Part> damaged = new HashSet<>();
        this.hosted = new HostedParts<>(
                platform,
                membership,
                "slices",
                (part, scope, folder) -> new Slice(platform, membership, feeds, part, scope, folder, damaged));
        new SliceQuestions(membership.network(), hosted);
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
