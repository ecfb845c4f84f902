package dev.tercet.platform;

import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Reads the label of every file before a node uses its data folder. It changes nothing. */
public final class FolderCheck {
    /** The file that gives a folder its first label. It holds no data, so a crash may tear it anywhere. */
    public static final String IDENTITY = "identity";

    public static final String IDENTITY_TEXT = "Every file in this folder starts with such a label.\n";

    private static final String ADVICE = ". Nothing was changed. Start the node on its own data folder or an empty one";

    private FolderCheck() {}

    /**
     * The owner that all the files agree on, or none if the folder holds no data. No single file decides, so a damaged
     * or missing one cannot make a foreign folder pass for a new one.
     *
     * @param disk not a {@link LabelledDisk}, which would hide the labels
     * @throws TercetException CONFLICT if a file has another node's name or a format that this build cannot read, if the files are from
     *     several clusters, or if there is data but no label at all
     */
    public static Optional<Owner> ownerOf(Disk disk, String node) {
        Optional<Owner> owner = Optional.empty();
        Optional<String> unlabelledData = Optional.empty();
        for (String path : disk.paths()) {
            if (path.startsWith(LabelledDisk.SET_ASIDE + "/")) {
                continue;
            }
            try (Disk.File file = disk.open(path)) {
                Optional<Label> label = Label.read(file);
                if (label.isPresent()) {
                    Owner expected = owner.orElse(new Owner(label.get().owner().cluster(), node));
                    objection(path, label.get(), expected).ifPresent(FolderCheck::refuse);
                    owner = Optional.of(expected);
                } else if (!path.equals(IDENTITY) && isLongerThanALabel(file, path, node)) {
                    unlabelledData = Optional.of(path);
                }
            }
        }
        if (owner.isEmpty() && unlabelledData.isPresent()) {
            refuse("the data folder has files such as " + unlabelledData.get()
                    + ", but none names its owner. An older release wrote them, or they are not Tercet's");
        }
        return owner;
    }

    /**
     * Makes builds of any older format refuse the folder, for good.
     *
     * @param disk not a {@link LabelledDisk}
     */
    public static void raiseFormat(Disk disk, Owner owner, int format) {
        try (Disk.File file = disk.open(IDENTITY)) {
            if (Label.read(file).filter(label -> label.format() >= format).isPresent()) {
                return;
            }
        }
        String label = new String(new Label(format, owner, IDENTITY).encode(), StandardCharsets.ISO_8859_1);
        disk.replace(IDENTITY, (label + IDENTITY_TEXT).getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Fails with CONFLICT unless the folder is empty or the expected owner's. */
    public static void require(Optional<Owner> found, Owner expected) {
        if (found.isPresent() && !found.get().equals(expected)) {
            refuse("the data folder belongs to " + found.get() + ", but this is " + expected);
        }
    }

    /** Why the owner must not use this file, if it must not. */
    static Optional<String> objection(String path, Label label, Owner owner) {
        if (!Build.reads(label.format())) {
            return Optional.of("the file " + path + " has format " + label.format()
                    + ", but this release reads formats " + Build.OLDEST_FORMAT + " to " + Build.FORMAT);
        }
        return label.owner().equals(owner)
                ? Optional.empty()
                : Optional.of("the file " + path + " belongs to " + label.owner() + ", not to " + owner);
    }

    /** A power cut can tear the very first label that a node writes. */
    private static boolean isLongerThanALabel(Disk.File file, String path, String node) {
        return file.size() > Label.of(new Owner(0, node), path).encode().length;
    }

    private static void refuse(String why) {
        throw new TercetException(ErrorCode.CONFLICT, why + ADVICE);
    }
}
