package braid.catalog;

import braid.wire.Bytes;

/**
 * One record of the catalog, as it is stored and sent. A removed record stays for a while as a tombstone, an empty
 * value, so what a recent copy lacks is just the facts above its version.
 *
 * @param stamp of the entry that last set it
 */
public record Fact(String key, long stamp, Bytes value) {
    public boolean isRemoved() {
        return value.length() == 0;
    }
}
