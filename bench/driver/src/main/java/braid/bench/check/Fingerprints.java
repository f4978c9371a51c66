package braid.bench.check;

import braid.bench.load.Mix;
import braid.bench.system.BenchWrite;
import braid.bench.system.Delivery;
import java.util.zip.CRC32C;

/** Boils a change down to 64 bits, the same at the writer and at the worker. One thread at a time uses an instance. */
public final class Fingerprints {
    private final CRC32C crc = new CRC32C();

    public long content(BenchWrite write) {
        crc.reset();
        crc.update(write.key());
        crc.update(write.body());
        return finish(write.key().length, write.body().length, write.isDelete());
    }

    public long content(Delivery change) {
        crc.reset();
        crc.update(change.keyArray, change.keyOffset, change.keyLength);
        crc.update(change.bodyArray, change.bodyOffset, change.bodyLength);
        return finish(change.keyLength, change.bodyLength, change.isDelete);
    }

    /** Binds content to its place, so that a sum of these changes when two changes swap places. */
    static long placed(long content, int log, long sequence) {
        return Mix.of(sequence << 26 ^ log, content);
    }

    private long finish(int keyLength, int bodyLength, boolean isDelete) {
        return ((long) keyLength << 22 | (long) bodyLength << 1 | (isDelete ? 1 : 0)) << 32 | crc.getValue();
    }
}
