package braid.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Where a text lies in one of a journal's files. */
record JournalPlace(String file, int start) {
    static List<JournalPlace> of(String text, Disk disk) throws IOException {
        List<JournalPlace> places = new ArrayList<>();
        for (String name : disk.list("journal-")) {
            try (Disk.File file = disk.open(name)) {
                byte[] content = new byte[(int) file.size()];
                file.read(0, content, 0, content.length);
                int start = new String(content, ISO_8859_1).indexOf(text);
                if (start >= 0) {
                    places.add(new JournalPlace(name, start));
                }
            }
        }
        return places;
    }
}
