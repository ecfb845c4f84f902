package dev.tercet.cli;

import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** An exported list of erasures. Once its cluster is lost it is the only copy, so no export may take anything out of it. */
record ErasureFile(Path path) {
    Privacy.OrderPage read() throws IOException {
        Privacy.OrderPage list;
        try {
            list = Json.read(Files.readAllBytes(path), Privacy.OrderPage.class);
        } catch (UncheckedIOException malformed) {
            list = null;
        }
        if (list == null || list.salt() == null || list.erasures() == null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, path + " is not a list of erasures");
        }
        return list;
    }

    /** Lost erasures go in with the others, since a restore should carry them out too. They also stay under {@code lost}. */
    void add(Privacy.OrderPage listed) throws IOException {
        List<Privacy.Order> orders = union(listed.erasures(), listed.lost());
        Privacy.OrderPage list = new Privacy.OrderPage(listed.salt(), listed.complete(), orders, listed.lost(), null);
        byte[] json = Json.write(Files.exists(path) && Files.size(path) > 0 ? joined(read(), list) : list);
        Path draft =
                Files.createTempFile(path.toAbsolutePath().resolveSibling(""), path.getFileName() + ".", ".partial");
        try {
            Files.write(draft, json);
            Drafts.publish(draft, path);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private Privacy.OrderPage joined(Privacy.OrderPage old, Privacy.OrderPage list) {
        if (!old.salt().equals(list.salt())) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    path
                            + " has the erasures of another cluster, perhaps the one that this was restored from. Keep it for"
                            + " as long as that cluster's backups, and name another file");
        }
        boolean joinsUp = !list.erasures().isEmpty()
                && old.erasures().contains(list.erasures().getFirst());
        return new Privacy.OrderPage(
                list.salt(),
                list.complete() || old.complete() && joinsUp,
                union(old.erasures(), list.erasures()),
                union(old.lost(), list.lost()),
                null);
    }

    private static List<Privacy.Order> union(List<Privacy.Order> some, List<Privacy.Order> more) {
        return Stream.concat(some.stream(), more.stream()).distinct().toList();
    }
}
