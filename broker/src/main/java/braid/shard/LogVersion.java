package braid.shard;

import static braid.catalog.AdoptedVersion.KIND;

import braid.catalog.AdoptedVersion;
import braid.shard.Registers.Register;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;

/** The registers by which a log adopts cluster versions. A successor inherits them with the data that is in their formats. */
public final class LogVersion implements Inheritance.Part {
    LogVersion() {}

    public static Registers.Put adopting(int version) {
        return new Registers.Put(
                KIND.key(version),
                Registers.Put.KEEP_FIRST,
                Records.encode(AdoptedVersion.class, new AdoptedVersion(version)));
    }

    /** Returns the version that the register with a key adopts, or 0. */
    static int adoptedBy(String key) {
        return key.startsWith(KIND.prefix())
                ? Integer.parseInt(key.substring(KIND.prefix().length()))
                : 0;
    }

    @Override
    public boolean joins(String key) {
        return adoptedBy(key) > 0;
    }

    @Override
    public List<Register> bequest(Shard ended, long from, long to) {
        return ended.registers().under(KIND.prefix());
    }

    @Override
    public Bytes join(String key, List<Bytes> values) {
        return values.get(0);
    }
}
