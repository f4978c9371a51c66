package braid.index;

import braid.host.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the file with the ends of the partitions that changed between two versions. */
public record IndexLayer(IndexVersion from, IndexVersion to) {
    private static final Pattern NAME = Pattern.compile("index[.]([0-9]{1,9})" + "[.]([0-9a-f]{1,16})".repeat(4));

    static String prefix(int shard) {
        return "index." + shard + ".";
    }

    /** Blocks. */
    public static List<Integer> shardsOn(Disk disk) throws IOException {
        return disk.list("index.").stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> Integer.valueOf(name.group(1)))
                .distinct()
                .toList();
    }

    /** Blocks. */
    static List<IndexLayer> allOn(Disk disk, int shard) throws IOException {
        return disk.list(prefix(shard)).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new IndexLayer(versionIn(name, 4), versionIn(name, 2)))
                .toList();
    }

    String fileName(int shard) {
        return prefix(shard) + "%x.%x.%x.%x".formatted(to.stamp(), to.sum(), from.stamp(), from.sum());
    }

    /** Returns what a page's checksum is mixed with, so that no page passes in another file or place. */
    int saltAt(long offset) {
        return Long.hashCode(((to.stamp() * 31 + to.sum()) * 31 + from.sum()) * 31 + offset);
    }

    private static IndexVersion versionIn(Matcher name, int group) {
        return new IndexVersion(
                Long.parseUnsignedLong(name.group(group), 16), Long.parseUnsignedLong(name.group(group + 1), 16));
    }
}
