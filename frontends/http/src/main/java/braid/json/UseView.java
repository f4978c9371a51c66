package braid.json;

import braid.protocol.Use;
import java.util.Locale;

/** What a table, token or group uses, as JSON. */
public record UseView(String resource, String kind, String name, long amount, boolean heldBack) {
    public static UseView of(Use use) {
        return new UseView(
                use.resource().name().toLowerCase(Locale.ROOT),
                use.tenant().kind().name().toLowerCase(Locale.ROOT),
                use.tenant().name(),
                use.amount(),
                use.heldBack());
    }
}
