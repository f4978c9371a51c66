package braid.testing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of a simulated file, both as it is and as it was at its last sync. Zeros take no room. */
final class SimFile {
    private static final int PAGE = 4096;
    private static final int SECTOR = 512;
    private static final byte[] ZEROS = new byte[PAGE];

    private sealed interface Change {}

    private record Write(long position, byte[] bytes) implements Change {}

    private record Resize(long size) implements Change {}

    /** How many files its disk had made before it. */
    long birth;

    boolean foreign;

    long syncs;

    /** Shared with {@link #syncedPages} and with copies, so a page is replaced rather than changed. */
    private final List<byte[]> pages = new ArrayList<>();

    private final List<byte[]> syncedPages = new ArrayList<>();
    private final List<Change> unsynced = new ArrayList<>();
    /** Pages that a failed sync has marked clean. They can be read, but only another write gets them to the disk. */
    private final BitSet unwritten = new BitSet();

    /** Pages that cannot be read, nor written in part. */
    private final BitSet unreadable = new BitSet();

    private long size;
    private long syncedSize;

    long size() {
        return size;
    }

    void makeUnreadable(long position) {
        unreadable.set((int) (position / PAGE));
    }

    boolean canRead(long position, int length) {
        int bad = unreadable.nextSetBit((int) (position / PAGE));
        return bad < 0 || length == 0 || (long) bad * PAGE >= position + length;
    }

    /** The pages at either end must be read first, unless they are covered. */
    boolean canWrite(long position, int length) {
        long end = position + length;
        return (position % PAGE == 0 || canRead(position, 1)) && (end % PAGE == 0 || canRead(end, 1));
    }

    void read(long position, byte[] into, int offset, int length) {
        for (int done = 0; done < length; ) {
            int within = (int) ((position + done) % PAGE);
            int step = Math.min(length - done, PAGE - within);
            System.arraycopy(pages.get((int) ((position + done) / PAGE)), within, into, offset + done, step);
            done += step;
        }
    }

    void write(long position, byte[] bytes) {
        unsynced.add(new Write(position, bytes));
        put(position, bytes, 0, bytes.length);
        markUnwritten(position, bytes.length, false);
        unreadable.clear((int) (position / PAGE), (int) ((position + bytes.length) / PAGE));
    }

    void truncate(long newSize) {
        if (newSize < size) {
            unsynced.add(new Resize(newSize));
            resize(newSize);
        }
    }

    void sync() {
        unsynced.clear();
        List<byte[]> stored = new ArrayList<>(pages);
        unwritten.stream()
                .filter(index -> index < stored.size())
                .forEach(index -> stored.set(index, index < syncedPages.size() ? syncedPages.get(index) : ZEROS));
        syncedPages.clear();
        syncedPages.addAll(stored);
        syncedSize = size;
    }

    /** Gives up on the unsynced writes as Linux does, so that a later sync succeeds without them. */
    void failSync() {
        for (Change change : unsynced) {
            if (change instanceof Write write) {
                markUnwritten(write.position, write.bytes.length, true);
            }
        }
        unsynced.removeIf(Write.class::isInstance);
    }

    /** Keeps none, all, or a random choice of the unsynced sectors, in no order. */
    void losePower(RandomGenerator random) {
        if (unsynced.isEmpty() && unwritten.isEmpty()) {
            return;
        }
        unwritten.clear();
        double survival = random.nextBoolean() ? 0 : Math.min(1, random.nextDouble(1.3));
        pages.clear();
        pages.addAll(syncedPages);
        size = syncedSize;
        for (Change change : unsynced) {
            if (change instanceof Write write) {
                tear(write, survival, random);
            } else if (change instanceof Resize resize && random.nextDouble() < survival) {
                resize(resize.size);
            }
        }
        sync();
    }

    /** Damages the medium itself, so that no crash undoes it. */
    void flipBit(long position, int bit) {
        for (List<byte[]> version : List.of(pages, syncedPages)) {
            int index = (int) (position / PAGE);
            if (index < version.size()) {
                byte[] page = version.get(index).clone();
                page[(int) (position % PAGE)] ^= (byte) (1 << bit);
                version.set(index, page);
            }
        }
    }

    /** Returns the size without the zeros at the end. */
    long filledSize() {
        for (int index = pages.size() - 1; index >= 0; index--) {
            byte[] page = pages.get(index);
            for (int at = page == ZEROS ? -1 : PAGE - 1; at >= 0; at--) {
                if (page[at] != 0) {
                    return Math.min(size, (long) index * PAGE + at + 1);
                }
            }
        }
        return 0;
    }

    SimFile copy() {
        SimFile copy = new SimFile();
        copy.pages.addAll(pages);
        copy.size = size;
        copy.birth = birth;
        copy.sync();
        return copy;
    }

    private void markUnwritten(long position, int length, boolean value) {
        unwritten.set((int) (position / PAGE), (int) ((position + length + PAGE - 1) / PAGE), value);
    }

    private void tear(Write write, double survival, RandomGenerator random) {
        for (int done = 0; done < write.bytes.length; ) {
            int step = Math.min(write.bytes.length - done, SECTOR - (int) ((write.position + done) % SECTOR));
            if (random.nextDouble() < survival) {
                put(write.position + done, write.bytes, done, step);
            }
            done += step;
        }
        if (random.nextDouble() < survival) { // The size may get there without the content.
            resize(Math.max(size, write.position + write.bytes.length));
        }
    }

    private void put(long position, byte[] bytes, int offset, int length) {
        resize(Math.max(size, position + length));
        for (int done = 0; done < length; ) {
            int index = (int) ((position + done) / PAGE);
            int within = (int) ((position + done) % PAGE);
            int step = Math.min(length - done, PAGE - within);
            byte[] page = pages.get(index);
            if (!Arrays.equals(page, within, within + step, bytes, offset + done, offset + done + step)) {
                byte[] changed = page.clone();
                System.arraycopy(bytes, offset + done, changed, within, step);
                pages.set(index, changed);
            }
            done += step;
        }
    }

    private void resize(long newSize) {
        int count = (int) ((newSize + PAGE - 1) / PAGE);
        while (pages.size() < count) {
            pages.add(ZEROS);
        }
        if (newSize < size) {
            pages.subList(count, pages.size()).clear();
            if (newSize % PAGE != 0) {
                byte[] last = Arrays.copyOf(pages.get(count - 1), (int) (newSize % PAGE));
                pages.set(count - 1, Arrays.copyOf(last, PAGE));
            }
        }
        size = newSize;
    }
}
