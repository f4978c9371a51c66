package braid.history;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What there is to write of a file's header or of one window: bytes, and holes for the bodies that the journal keeps.
 * Nothing is written to a hole, so it takes no room on the disk.
 */
final class Part {
    private record Stretch(long offset, List<Bytes> bytes) {}

    private final List<Stretch> stretches = new ArrayList<>();
    private final Loans loans;
    private long length;
    private boolean afterHole = true;

    Part(Loans loans) {
        this.loans = loans;
    }

    static Part of(Bytes whole) {
        Part part = new Part(Loans.NONE);
        part.add(whole);
        return part;
    }

    void add(Bytes bytes) {
        if (afterHole) {
            stretches.add(new Stretch(length, new ArrayList<>()));
        }
        stretches.get(stretches.size() - 1).bytes.add(bytes);
        length += bytes.length();
        afterHole = false;
    }

    void addHole(long bytes) {
        length += bytes;
        afterHole = true;
    }

    Loans loans() {
        return loans;
    }

    long length() {
        return length;
    }

    void writeTo(Disk.File file, long offset) throws IOException {
        for (Stretch stretch : stretches) {
            file.write(offset + stretch.offset, stretch.bytes);
        }
    }
}
