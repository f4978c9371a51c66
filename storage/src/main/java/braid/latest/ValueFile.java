package braid.latest;

import braid.model.Stamps;
import braid.wire.Since;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A finished file of latest values. It is the same, byte for byte, on every replica.
 *
 * @param length of its content, without the checksums of its {@link CheckedPages}
 * @param indexAt where its blocks end
 * @param firstDelete the lowest stamp of a delete in it whose key may have earlier values, or at which one of its values was replaced, or {@link Long#MAX_VALUE}
 * @param firstTombstone the same for the other deletes, which are there only for Kafka's consumers
 * @param firstStamp the lowest stamp of any row
 * @param timeLead no producer's timestamp is more milliseconds ahead of its row's stamp; 0 if that is not known
 */
public record ValueFile(
        Name name,
        long length,
        long indexAt,
        long rows,
        long firstDelete,
        long firstTombstone,
        long firstStamp,
        @Since(9) long timeLead) {
    /**
     * What a file is called.
     *
     * @param claim the stamp of the log entry that announced it
     * @param salt random, since a history that was given up may have had the same stamp
     */
    public record Name(int shard, int table, long claim, int salt) {
        public static final String PREFIX = "latest.";
        public static final String UNFINISHED_PREFIX = "unfinished." + PREFIX;

        private static final Pattern FORM =
                Pattern.compile("latest[.]([0-9]{1,9})[.]([0-9]{1,9})[.]([0-7][0-9a-f]{15})([0-9a-f]{8})");

        /** Returns null for the name of any other file. */
        public static @Nullable Name parse(String text) {
            Matcher parts = FORM.matcher(text);
            return !parts.matches()
                    ? null
                    : new Name(
                            Integer.parseInt(parts.group(1)),
                            Integer.parseInt(parts.group(2)),
                            Long.parseLong(parts.group(3), 16),
                            Integer.parseUnsignedInt(parts.group(4), 16));
        }

        /** Returns the name that the file has once it is whole and durable. */
        public String finished() {
            return PREFIX + ending();
        }

        public String unfinished() {
            return UNFINISHED_PREFIX + ending();
        }

        private String ending() {
            return shard + "." + table + "." + HexFormat.of().toHexDigits(claim)
                    + HexFormat.of().toHexDigits(salt);
        }
    }

    /** Returns its size on the disk. */
    public long bytes() {
        return CheckedPages.storedBytes(length);
    }

    /** Returns a time that no producer's timestamp exceeds in the rows up to a stamp. */
    public long lastTimestampThrough(long stamp) {
        return timeLead == 0
                ? Long.MAX_VALUE
                : Math.min(timeLead, Long.MAX_VALUE - Stamps.toMillis(stamp)) + Stamps.toMillis(stamp);
    }

    /** Returns this as a log of a cluster version can list it. */
    public ValueFile inVersion(int version) {
        return version >= 9
                ? this
                : new ValueFile(name, length, indexAt, rows, firstDelete, firstTombstone, firstStamp, 0);
    }
}
