package braid.json;

import static braid.protocol.Arguments.require;

import braid.client.Admin;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** What a table keeps, as users write it. */
public enum Keep {
    /** Only the changes within retention. */
    CHANGES,
    /** Also each key's latest value, however old. */
    LATEST;

    public static Keep parse(String word) {
        require(
                word.equals(CHANGES.word()) || word.equals(LATEST.word()),
                "A table keeps 'changes' or 'latest', not '%s'.",
                word);
        return valueOf(word.toUpperCase(Locale.ROOT));
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns an admin whose new tables keep this. */
    public Admin forNewTables(Admin admin) {
        return this == LATEST ? admin.keepingLatest() : admin;
    }

    CompletableFuture<Void> applyTo(Admin admin, String table, boolean complete) {
        if (this == CHANGES) {
            return admin.discardLatest(table);
        }
        return complete ? admin.declareComplete(table) : admin.keepLatest(table);
    }
}
