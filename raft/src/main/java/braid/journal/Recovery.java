package braid.journal;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest state of a journal that its files still hold in full, with all that came after it erased.
 *
 * <p>Damage cuts the journal short. If the cut falls before a release whose segments have since been reused, the rest
 * is no state that the journal was ever in, and so nothing survives.
 *
 * @param live an unbroken run of segments, from the floor on
 * @param unused all other files
 */
record Recovery(List<StoredSegment> live, List<SegmentFile> unused) {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    static Recovery of(Disk disk) throws IOException {
        List<StoredSegment> found = new ArrayList<>();
        List<SegmentFile> unused = new ArrayList<>();
        scan(disk, found, unused);
        List<StoredSegment> live = lastCompleteRun(found);
        long lastLive = live.isEmpty() ? 0 : live.get(live.size() - 1).number();
        for (StoredSegment segment : found) {
            if (segment.number() > lastLive) {
                LOG.warn(
                        "The journal is damaged: dropping {}. Any other replicas will repair this node.",
                        segment.file().name());
            }
            if (live.isEmpty() || segment.number() < live.get(0).number() || segment.number() > lastLive) {
                unused.add(segment.file());
            }
        }
        // The next records take the place of what was lost, and none of that may ever seem to follow them.
        for (SegmentFile file : unused) {
            file.erase(0, Math.min(SegmentHeader.BYTES, file.file().size()));
        }
        if (!live.isEmpty()) {
            StoredSegment last = live.get(live.size() - 1);
            last.secure();
        }
        return new Recovery(live, unused);
    }

    List<SegmentFile> files() {
        return Stream.concat(live.stream().map(StoredSegment::file), unused.stream())
                .toList();
    }

    /** Opens every file, and sorts them into segments, in order, and files with no valid header. */
    static void scan(Disk disk, List<StoredSegment> found, List<SegmentFile> unused) throws IOException {
        for (String name : disk.list(SegmentFile.PREFIX)) {
            SegmentFile file = SegmentFile.open(disk, name);
            Bytes content = file.readAll();
            SegmentHeader header = SegmentHeader.read(name, content);
            if (header == null) {
                unused.add(file);
            } else {
                found.add(StoredSegment.scan(file, header, content, record -> {}));
            }
        }
        found.sort(Comparator.comparingLong(StoredSegment::number));
    }

    static List<StoredSegment> lastCompleteRun(List<StoredSegment> segments) {
        for (int last = segments.size() - 1; last >= 0; ) {
            long floor = segments.get(last).floor();
            int first = last;
            while (first > 0
                    && segments.get(first).number() > floor
                    && segments.get(first - 1).leadsTo(segments.get(first))) {
                first--;
            }
            if (segments.get(first).number() == floor) {
                return segments.subList(first, last + 1);
            }
            last = first - 1;
        }
        return List.of();
    }
}
