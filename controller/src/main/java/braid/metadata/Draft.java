package braid.metadata;

import static java.util.Objects.requireNonNullElse;

import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.catalog.Schema.Charter;
import braid.catalog.Schema.Forced;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.shard.Registers;
import braid.wire.Bytes;
import braid.wire.NeededVersion;
import braid.wire.Records;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records that one change of the catalog sets and removes, all or none. */
public final class Draft {
    private final Map<String, Registers.Put> puts = new LinkedHashMap<>();

    private boolean followsLoss;
    private int neededVersion;

    Draft() {}

    /** Says that this change is the first of a catalog that may have lost some. */
    public void noteLoss() {
        followsLoss = true;
    }

    boolean followsLoss() {
        return followsLoss;
    }

    public <T> void put(Kind<T> kind, Object name, T record) {
        neededVersion = Math.max(neededVersion, NeededVersion.of(record));
        set(kind.key(name), Records.encode(kind.type(), record));
    }

    public void remove(Kind<?> kind, Object name) {
        set(kind.key(name), Bytes.EMPTY);
    }

    /** Removes a record without leaving an empty value. Copies must learn of that from another record of this change. */
    public void erase(Kind<?> kind, Object name) {
        erase(kind.key(name));
    }

    public void erase(String key) {
        puts.put(key, new Registers.Put(key, Registers.Put.ANY, null));
    }

    public void put(Holding holding) {
        put(Schema.HOLDING, holding.shard(), holding);
    }

    public void put(Member member) {
        put(Schema.MEMBER, member.node(), member);
    }

    public void put(Charter charter) {
        put(Schema.CHARTER, "", charter);
    }

    public void put(Forced forced, int number) {
        put(Schema.RECOVERY, number, forced.numbered(number));
        if (forced.recovery().concerns(Catalog.SHARD)) {
            put(Schema.DOUBT, "", new Schema.Doubt(number));
        }
    }

    public void set(String key, Bytes value) {
        puts.put(key, new Registers.Put(key, Registers.Put.ANY, value));
    }

    /** Returns the size of the records that it sets. */
    public long bytes() {
        return puts.values().stream()
                .mapToLong(put -> put.key().length()
                        + requireNonNullElse(put.value(), Bytes.EMPTY).length())
                .sum();
    }

    /** Returns the names of the records of a kind that it sets or removes. */
    Stream<String> namesIn(Kind<?> kind) {
        return puts.keySet().stream()
                .filter(key -> key.startsWith(kind.prefix()))
                .map(key -> key.substring(kind.prefix().length()));
    }

    /** Returns a record as it will be after this change of a catalog. */
    <T> @Nullable T get(Kind<T> kind, Object name, Catalog catalog) {
        Registers.Put put = puts.get(kind.key(name));
        if (put == null) {
            return catalog.get(kind, name);
        }
        Bytes value = requireNonNullElse(put.value(), Bytes.EMPTY);
        return value.length() == 0 ? null : Records.decode(kind.type(), value);
    }

    int neededVersion() {
        return neededVersion;
    }

    List<Registers.Put> puts() {
        return List.copyOf(puts.values());
    }
}
