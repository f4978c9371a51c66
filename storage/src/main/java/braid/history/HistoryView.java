package braid.history;

import braid.host.Disk;
import braid.model.TableStamps;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A shard's durable history at one moment. A read checks for expiry and finds its files in the same history view, so a
 * trim cannot come between the two.
 *
 * @param edition changes whenever bytes that were in an earlier history view may have moved; no two shards share one
 * @param starts of the retained files, rising; the last is the open file's
 * @param trims the stamp for all tables lies in the first retained file, unless that one is missing
 */
record HistoryView(int shard, long edition, long[] starts, TableStamps trims, Manifest manifest) {
    long trimmedThrough() {
        return trims.all();
    }

    /** Returns the start of the first retained file, up to which everything has been trimmed. */
    long firstStart() {
        return startBefore(trimmedThrough());
    }

    /** Returns the start of the first file that a table with this trim has changes in. */
    long startAfterTrim(long trim) {
        return trim > trimmedThrough() ? trim : firstStart();
    }

    /** Returns the start of the file that should hold what follows a retained stamp. */
    long startBefore(long stamp) {
        int at = Arrays.binarySearch(starts, stamp);
        if (at == -1) {
            throw missing(stamp);
        }
        return starts[at >= 0 ? at : -at - 2];
    }

    /** Returns the number of windows in the open file, or -1 for a file that has ended. */
    int openWindows(long start) {
        return start == manifest.openStart() ? manifest.openWindows() : -1;
    }

    int windowCount(long start, HistoryFile file) throws IOException {
        return openWindows(start) < 0 ? file.summary().ends().length : openWindows(start);
    }

    /** Reads an ended file's summary, or makes one for the open file. */
    Summary summary(long start, HistoryFile file) throws IOException {
        return openWindows(start) < 0
                ? file.summary()
                : file.contents(openWindows(start)).summary();
    }

    /** Returns where all partitions' logs ended at the start of a file. */
    HistoryFile.Header header(long start, Disk disk, LongConsumer onRead) {
        return ShortHeaders.fullAt(
                start,
                each -> openWindows(each) == 0
                        ? new HistoryFile.Header(
                                shard, each, manifest.endPositions().encode())
                        : HistoryFile.use(disk, shard, each, onRead, HistoryFile::header));
    }

    /** Throws unless the file that {@link #startBefore} chose does hold what follows the stamp. */
    void checkChain(Summary summary, long stamp) {
        if (summary.through() <= stamp) {
            throw missing(stamp);
        }
    }

    private DamageException missing(long stamp) {
        return new DamageException(stamp, "no file has the changes after stamp " + stamp);
    }
}
