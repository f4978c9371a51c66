package braid.history;

import java.util.Arrays;

/**
 * The shape of a history file, which is the same on every replica that has got as far.
 *
 * @param windowEnds the stamp of each window's last change
 * @param partial whether the file goes on, but its replica cannot find the later windows because of damage
 */
public record Outline(long start, long[] windowEnds, boolean ended, boolean partial) {
    /** Returns the number of parts: the header, and then each window. */
    public int parts() {
        return 1 + windowEnds.length;
    }

    /** Returns the stamp of the file's last change. */
    public long through() {
        return stampAfter(windowEnds.length);
    }

    /** Returns whether the file has got at least as far as a manifest needs it to. */
    public boolean reaches(Manifest manifest) {
        return start < manifest.openStart() ? ended : windowEnds.length >= manifest.openWindows();
    }

    /** Leaves out what came after a manifest that the file {@link #reaches}. */
    public Outline asOf(Manifest manifest) {
        return start < manifest.openStart()
                ? this
                : new Outline(start, Arrays.copyOf(windowEnds, manifest.openWindows()), false, false);
    }

    boolean endsLike(StoredFile file) {
        return ended && file.end() == through();
    }

    long stampAfter(int part) {
        return part == 0 ? start : windowEnds[part - 1];
    }
}
