package braid.history;

import braid.host.Disk;
import braid.host.UnreadablePages;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Changes one shard's history files, for seals and for copies from other replicas alike. Belongs to one worker.
 *
 * <p>A file's <em>parts</em> are its header, which is part 0, and its windows. They depend on the log alone, so a part
 * is always written in place and nothing beyond it is cut off: what a crash or a copy left there is either the same
 * again, or not counted by the manifest.
 */
final class HistoryWriter {
    private static final Pattern START = Pattern.compile("[0-7][0-9a-f]{15}");

    /** Goes before a history file's name, for an empty file that says that it is damaged, or its repair is not finished. */
    private static final String REPAIRING = "repairing.";

    /** Something to write to a file. */
    private interface Change {
        void makeIn(Disk.File file) throws IOException;
    }

    /** The place of a part, and the loans of those before it, remembered so that appending need not search the file. */
    private record Place(long start, int part, long offset, Loans loans) {
        static final Place NOWHERE = new Place(0, 0, 0, Loans.NONE);

        Place after(long length, Loans more) {
            return new Place(start, part + 1, offset + length, loans.plus(more));
        }
    }

    private final Disk disk;
    private final int shard;
    private Place next = Place.NOWHERE;

    HistoryWriter(Disk disk, int shard) {
        this.disk = disk;
        this.shard = shard;
    }

    /** Returns the starts of the shard's files. */
    List<Long> list() throws IOException {
        return startsAfter(HistoryFile.prefix(shard));
    }

    /** Returns the starts of the files whose repair was begun and not ended, and forgets those that never came and are trimmed. */
    List<Long> repairsBegun(long trimmedThrough) throws IOException {
        List<Long> begun = new ArrayList<>();
        for (long start : startsAfter(REPAIRING + HistoryFile.prefix(shard))) {
            if (start >= trimmedThrough || list().contains(start)) {
                begun.add(start);
            } else {
                endRepair(start);
            }
        }
        return begun;
    }

    void deleteDrafts() throws IOException {
        for (HistoryFile.Draft draft : HistoryFile.Draft.values()) {
            disk.delete(draft.nameIn(shard));
        }
    }

    boolean beginRepair(long start) throws IOException {
        disk.create(REPAIRING + HistoryFile.name(shard, start)).close();
        return true;
    }

    /** Stores what no check at the next start would find. Returns false if there is no room even for that. */
    boolean markDamaged(long start) throws IOException {
        try {
            beginRepair(start);
        } catch (Disk.FullException noRoom) {
            return false;
        }
        disk.syncFolder();
        return true;
    }

    void endRepair(long start) throws IOException {
        disk.delete(REPAIRING + HistoryFile.name(shard, start));
    }

    private List<Long> startsAfter(String prefix) throws IOException {
        return disk.list(prefix).stream()
                .map(name -> name.substring(prefix.length()))
                .filter(START.asMatchPredicate())
                .map(start -> Long.parseLong(start, 16))
                .toList();
    }

    /** Describes a file; one that cannot be read counts as empty. */
    StoredFile describe(long start) {
        try {
            return HistoryFile.use(disk, shard, start, HistoryFile::describe);
        } catch (DamageException unreadable) {
            return StoredFile.unended(start, 0);
        }
    }

    /** Writes a part after those before it, which must be there. It is not durable until {@link #sync}. */
    void write(long start, int part, Part content) throws IOException {
        Place place = placeOf(start, part);
        change(start, file -> content.writeTo(file, place.offset));
        next = place.after(content.length(), content.loans());
    }

    /** Makes a file durable, and with {@code isNew} its name too. The loans are those up to the part just written. */
    StoredFile sync(long start, boolean isNew) {
        try (Disk.File file = disk.open(HistoryFile.name(shard, start))) {
            file.sync();
            if (isNew) {
                disk.syncFolder();
            }
            return StoredFile.unended(start, file.size()).with(next.start == start ? next.loans : Loans.NONE);
        } catch (NoSuchFileException trimmedMeanwhile) {
            throw new DamageException(start, HistoryFile.name(shard, start), trimmedMeanwhile);
        } catch (IOException e) {
            // Even if the cause is a full disk: the kernel may have dropped the pages, so a retry would prove nothing.
            throw new UncheckedIOException("Could not sync " + HistoryFile.name(shard, start), e);
        }
    }

    /** Adds the summary and the trailer to a file whose windows are durable. */
    StoredFile end(long start, int windowCount, long nowMillis) throws IOException {
        HistoryFile.Contents contents = HistoryFile.use(disk, shard, start, file -> file.contents(windowCount));
        List<Extent> windows = contents.windows();
        Summary summary = contents.summary();
        long offset = windows.get(windowCount - 1).endOffset();
        StoredFile before = describe(start);
        long endedAtMillis = before.end() == summary.through() ? before.endedAtMillis() : nowMillis;
        Bytes ending = HistoryFile.encodeEnding(summary, windows, endedAtMillis);
        change(start, file -> {
            file.write(offset, ending);
            file.truncate(offset + ending.length());
        });
        sync(start, false);
        return HistoryFile.use(disk, shard, start, HistoryFile::describe);
    }

    /**
     * Saves an ending that an earlier process may have left unsynced. The windows were durable before it was written.
     * A file that turns out to be damaged counts as not ended.
     */
    StoredFile endAgain(StoredFile file, int windowCount) throws IOException {
        try {
            return end(file.start(), windowCount, file.endedAtMillis());
        } catch (DamageException damaged) {
            return StoredFile.unended(file.start(), file.bytes());
        }
    }

    /**
     * Writes a part again if it is there and sound, and returns whether it is. After a failed sync, Linux keeps the pages
     * readable but counts them as written, so a part that was only found would not be saved by the next sync.
     */
    boolean keep(Outline outline, int part) throws IOException {
        Bytes found = find(outline, part);
        if (found != null) {
            write(outline.start(), part, Part.of(found));
        }
        return found != null;
    }

    /** Writes a part that has come from another replica, and returns whether it is the one expected. */
    boolean receive(Outline outline, int part, Bytes bytes) throws IOException {
        Place place = placeOf(outline.start(), part);
        write(outline.start(), part, Part.of(bytes));
        next = place;
        Bytes found = find(outline, part);
        if (found != null) {
            next = place.after(found.length(), Loans.NONE);
        }
        return found != null;
    }

    /** Returns a part if it is there, sound and as the outline has it, given that those before it are. */
    private @Nullable Bytes find(Outline outline, int part) {
        try {
            long offset = placeOf(outline.start(), part).offset;
            return HistoryFile.use(disk, shard, outline.start(), file -> {
                if (part == 0) {
                    HistoryFile.Header header = file.header();
                    if (header.isShort() && !(outline.ended() && outline.through() == header.restAt())) {
                        throw new MalformedException("the header relies on a file that does not follow");
                    }
                    return HistoryFile.encodeHeader(header);
                }
                Window window = file.window(offset, outline.stampAfter(part - 1));
                if (window.directory().through() != outline.stampAfter(part)) {
                    throw new MalformedException("a window ends elsewhere");
                }
                return window.readWhole(file);
            });
        } catch (DamageException damaged) {
            return null;
        }
    }

    /** Returns the open file's loans. Throws a {@link DamageException} unless it has as many windows as a manifest says. */
    Loans checkOpenFile(Manifest manifest) {
        if (manifest.openWindows() == 0) {
            return Loans.NONE;
        }
        next = placeOf(manifest.openStart(), manifest.openWindows() + 1);
        return next.loans;
    }

    /** Copies into a file's holes what it has in one kept segment, and makes that durable. */
    void bringHome(HistoryView view, long start, int segment) throws IOException {
        List<Extent> windows = HistoryFile.use(disk, shard, start, file -> file.windows(view.windowCount(start, file)));
        for (Extent window : windows) {
            if (window.loans().include(segment)) {
                Part filling = HistoryFile.use(
                        disk, shard, start, file -> file.window(window).bodiesIn(segment, file));
                change(start, file -> filling.writeTo(file, window.offset()));
            }
        }
        sync(start, false);
    }

    /** Puts a durable file of another name in the place of an ended one, and describes it. */
    StoredFile replace(long start, String by) {
        try {
            disk.rename(by, HistoryFile.name(shard, start));
            disk.syncFolder();
        } catch (IOException e) {
            throw new UncheckedIOException("Could not replace " + HistoryFile.name(shard, start), e);
        }
        if (next.start == start) {
            next = Place.NOWHERE;
        }
        return describe(start);
    }

    void delete(List<Long> starts) throws IOException {
        for (long start : starts) {
            disk.delete(HistoryFile.name(shard, start));
            endRepair(start);
        }
        if (starts.contains(next.start)) {
            next = Place.NOWHERE;
        }
        disk.syncFolder();
    }

    /** A write fails if it meets a page that cannot be read. The file then gets zeros there, and is damaged. */
    private void change(long start, Change change) throws IOException {
        String name = HistoryFile.name(shard, start);
        Disk.File file = disk.create(name);
        try (file) {
            change.makeIn(file);
        } catch (Disk.FullException noRoom) {
            throw noRoom;
        } catch (IOException failure) {
            if (UnreadablePages.replace(disk, name, HistoryFile.Draft.SALVAGED.nameIn(shard))) {
                throw new DamageException(start, name, failure);
            }
            throw new IOException("Could not write " + name + ": " + failure.getMessage(), failure);
        }
    }

    private Place placeOf(long start, int part) {
        if (part == 0) {
            return new Place(start, 0, 0, Loans.NONE);
        } else if (next.start == start && next.part == part) {
            return next;
        }
        return HistoryFile.use(disk, shard, start, file -> {
            List<Extent> before = file.windows(part - 1);
            long offset = part == 1
                    ? file.wholeHeader().length()
                    : before.get(part - 2).endOffset();
            return new Place(start, part, offset, HistoryFile.loansOf(before));
        });
    }
}
