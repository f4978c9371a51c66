package braid.json;

import braid.client.Saved;

/** Where and when a change was saved. */
public record Receipt(String table, int partition, long sequence, String time) {
    public static Receipt of(String table, Saved saved) {
        return new Receipt(table, saved.partition(), saved.sequence(), ChangeWriter.time(saved.time()));
    }
}
