package braid.shard;

import static braid.catalog.AdoptedVersion.KIND;

import braid.catalog.AdoptedVersion;
import braid.link.Versions;
import braid.shard.Registers.Register;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;

/** The registers by which a log adopts cluster versions. A successor inherits them with the data that is in their formats. */
public final class LogVersion implements Inheritance.Part {
    static final String PREFIX = KIND.prefix();

    LogVersion() {}

    public static Registers.Put adopting(int version) {
        return new Registers.Put(
                KIND.key(version),
                Registers.Put.KEEP_FIRST,
                Records.encode(AdoptedVersion.class, new AdoptedVersion(version)));
    }

    /** Returns the version that some registers adopt. The catalog leaves an empty value for a record that it has removed. */
    static int highestIn(List<Register> registers) {
        return registers.stream()
                .filter(register -> register.key().startsWith(PREFIX) && !Bytes.EMPTY.equals(register.value()))
                .mapToInt(register -> Integer.parseInt(register.key().substring(PREFIX.length())))
                .reduce(Versions.FIRST, Math::max);
    }

    @Override
    public boolean joins(String key) {
        return key.startsWith(PREFIX);
    }

    @Override
    public List<Register> bequest(Shard ended, long from, long to) {
        return ended.registers().under(PREFIX);
    }

    @Override
    public Bytes join(String key, List<Bytes> values) {
        return values.get(0);
    }
}
