package braid.history;

import braid.host.Disk;
import braid.host.Host;
import braid.host.NumbersFile;
import braid.link.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The clock by which history ages. It counts the time for which the node has run, over all its starts, so no step of
 * any wall clock makes a file old. It stands still while the node is down, and a stop sets it back to when it was last
 * saved. So it can only be slow, and then files are kept longer.
 */
public final class RunningClock {
    private static final NumbersFile FILE = new NumbersFile("clock", 1);

    /** A stop loses at most this part of the run that it ends, so that files age however often the node restarts. */
    private static final int SAVES_PER_RUN = 2;

    private final Host host;
    private final long startedAtMicros;
    private final long millisAtStart;
    private long savedRunMillis;
    private boolean saving;
    private boolean saved;

    /** Blocks. */
    RunningClock(Host host) {
        this.host = host;
        this.startedAtMicros = host.loop().nowMicros();
        long[] stored = FILE.read(host.disk());
        this.millisAtStart =
                stored != null ? stored[0] : Math.min(host.loop().wallMicros() / 1000, lastEndingOn(host.disk()));
    }

    /** Only the difference between two readings on one node means anything. */
    public long millis() {
        return millisAtStart + runMillis();
    }

    /** Saves the reading, if a stop would otherwise lose more than this. A full disk puts that off. */
    public void saveWithin(long millis) {
        long run = runMillis();
        if (saving || run - savedRunMillis < Math.min(millis, run / SAVES_PER_RUN)) {
            return;
        }
        saving = true;
        boolean isFirst = !saved;
        Futures.whenDone(
                host.loop(),
                host.worker("clock").submit(() -> FILE.write(host.disk(), isFirst, millisAtStart + run)),
                hadRoom -> {
                    saving = false;
                    saved |= hadRoom;
                    savedRunMillis = run;
                },
                host.loop()::fail);
    }

    private long runMillis() {
        return (host.loop().nowMicros() - startedAtMicros) / 1000;
    }

    /**
     * With no saved reading, it goes on from the least that any shard's last file has noted. Another shard's may be from
     * before a start that set this clock back. Older files have the wall clock's reading, which it continues.
     */
    private static long lastEndingOn(Disk disk) {
        try {
            long least = Long.MAX_VALUE;
            for (int shard : HistoryFile.shardsOn(disk)) {
                HistoryWriter files = new HistoryWriter(disk, shard);
                List<Long> starts = files.list();
                long last = Long.MAX_VALUE;
                for (long start : starts.subList(Math.max(0, starts.size() - 2), starts.size())) {
                    StoredFile file = files.describe(start);
                    last = file.isEnded() ? file.endedAtMillis() : last;
                }
                least = Math.min(least, last);
            }
            return least;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
