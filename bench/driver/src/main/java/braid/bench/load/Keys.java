package braid.bench.load;

import braid.model.Table;
import braid.wire.Bytes;
import java.util.Arrays;

/**
 * The keys of one table, such as {@code 0003a1f0/000002a---}. Tables are partitioned by the part up to {@link
 * #DELIMITER}, so one search for each partition finds a prefix under which all its keys fall there.
 */
public final class Keys {
    public static final String DELIMITER = "/";
    private static final int PREFIX_DIGITS = 8;
    private static final int RANK_DIGITS = 7;
    private static final int MIN_BYTES = PREFIX_DIGITS + 1 + RANK_DIGITS;
    private static final int MAX_PADDING = 16;

    private final int[] prefixes;

    Keys(Table table) {
        int partitions = table.partitions();
        prefixes = new int[partitions];
        byte[] candidate = new byte[PREFIX_DIGITS + 1];
        for (int prefix = 1, missing = partitions; missing > 0; prefix++) {
            writePrefix(candidate, prefix);
            int partition = table.partitionOf(Bytes.of(candidate));
            if (prefixes[partition] == 0) {
                prefixes[partition] = prefix;
                missing--;
            }
        }
    }

    byte[] of(int partition, int rank) {
        long noise = Mix.of(partition, rank);
        byte[] key = new byte[MIN_BYTES + Math.floorMod(noise, MAX_PADDING + 1)];
        ValueGenerator.writeHex(key, PREFIX_DIGITS, rank); // The delimiter takes the place of its first digit, a zero.
        writePrefix(key, prefixes[partition]);
        Arrays.fill(key, MIN_BYTES, key.length, (byte) '-');
        return key;
    }

    private static void writePrefix(byte[] key, int prefix) {
        ValueGenerator.writeHex(key, 0, prefix);
        key[PREFIX_DIGITS] = (byte) DELIMITER.charAt(0);
    }
}
