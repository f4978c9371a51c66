package braid.control;

import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.catalog.Schema.Charter;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.shard.Registers;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;

/** The records that one change of the catalog sets and removes, all or none. */
public final class Draft {
    private final List<Registers.Put> puts = new ArrayList<>();

    Draft() {}

    public <T> void put(Kind<T> kind, Object name, T record) {
        set(kind.key(name), Records.encode(kind.type(), record));
    }

    public void remove(Kind<?> kind, Object name) {
        set(kind.key(name), Bytes.EMPTY);
    }

    void put(Holding holding) {
        put(Schema.HOLDING, holding.shard(), holding);
    }

    void put(Member member) {
        put(Schema.MEMBER, member.node(), member);
    }

    void put(Charter charter) {
        put(Schema.CHARTER, "", charter);
    }

    void set(String key, Bytes value) {
        puts.add(new Registers.Put(key, Registers.Put.ANY, value));
    }

    List<Registers.Put> puts() {
        return puts;
    }
}
