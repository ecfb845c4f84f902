package dev.tercet.engine;

import dev.tercet.fakes.Machine;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Where a machine keeps the edges for good. It is all that the tests of repair know about the layout of files. */
record PermanentRecord(Machine machine, int generation) {
    static PermanentRecord on(Machine machine) {
        return new PermanentRecord(machine, 0);
    }

    boolean includes(String path) {
        return path.matches(folder() + "\\d+");
    }

    boolean isSnapshot(String path) {
        return path.matches(folder() + "snapshots/.*");
    }

    List<String> files() {
        return machine.disk().files().stream().filter(this::includes).toList();
    }

    List<String> setAside() {
        return machine.disk().files().stream()
                .filter(path -> path.matches(folder() + "\\d+\\..*"))
                .toList();
    }

    /** The one with the most edges. */
    String mainFile() {
        return files().stream()
                .max(Comparator.comparingInt(path -> machine.disk().read(path).length))
                .orElseThrow();
    }

    /** @param where from 0, the start of the main file, to 1, its end */
    void flipBit(double where) {
        String path = mainFile();
        machine.disk().flipBit(path, (int) (where * machine.disk().read(path).length));
    }

    /** Wide enough damage hits the same epochs at every site, although their files differ. */
    void erase(double from, double to) {
        erase(mainFile(), from, to);
    }

    void erase(String path, double from, double to) {
        byte[] bytes = machine.disk().read(path);
        Arrays.fill(bytes, (int) (from * bytes.length), (int) (to * bytes.length), (byte) 0);
        machine.disk().write(path, bytes);
    }

    private String folder() {
        return "slices/" + generation + "-\\d+/";
    }
}
