package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Collects the shares of an answer side by side. If any is missing, it fails. */
public record FanOut(Platform platform) {
    /** A failure names all the sites that are missing, not only the first. */
    public <K, R> List<R> each(Collection<K> keys, Function<K, R> share) {
        if (keys.size() == 1) {
            return List.of(share.apply(keys.iterator().next()));
        }
        List<CompletableFuture<R>> futures = keys.stream()
                .map(key -> platform.scope().async(platform.scheduler().forSameCaller(() -> share.apply(key))))
                .toList();
        List<R> results = new ArrayList<>();
        Set<String> missing = new LinkedHashSet<>();
        for (CompletableFuture<R> future : futures) {
            try {
                results.add(platform.scheduler().await(future));
            } catch (TercetException e) {
                if (e.code() != ErrorCode.SITE_UNREACHABLE) {
                    throw e;
                }
                missing.add(String.valueOf(e.getMessage()));
            }
        }
        if (!missing.isEmpty()) {
            throw new TercetException(ErrorCode.SITE_UNREACHABLE, String.join("; ", missing));
        }
        return results;
    }
}
