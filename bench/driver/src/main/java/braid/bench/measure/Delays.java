package braid.bench.measure;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** A histogram of microseconds as generators exchange it: a few hundred bytes, where the histogram has many thousand. */
public record Delays(byte[] packed) {
    static Delays of(Histogram micros) {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoByteBuffer(buffer);
        return new Delays(Arrays.copyOf(buffer.array(), length));
    }

    /** Returns an empty histogram that is right to within 1%, and grows as it must. */
    public static Histogram newHistogram() {
        return new Histogram(2);
    }

    public Histogram unpack() {
        return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(packed), 0);
    }

    public Delays plus(Delays other) {
        Histogram sum = newHistogram();
        sum.add(unpack());
        sum.add(other.unpack());
        return of(sum);
    }
}
