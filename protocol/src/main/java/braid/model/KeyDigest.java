package braid.model;

import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The first half of a key's SHA-256, by which an erasure names its key without keeping it. */
public record KeyDigest(long high, long low) {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(() -> {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    });

    public static KeyDigest of(Bytes key) {
        MessageDigest sha = SHA_256.get();
        sha.update(key.array(), key.offset(), key.length());
        ByteReader in = Bytes.of(sha.digest()).reader();
        return new KeyDigest(in.readFixed(Long.BYTES), in.readFixed(Long.BYTES));
    }

    /** Returns what names the key of a table among registers and in the catalog. */
    public String nameIn(int table) {
        return table + "/" + HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
