package braid.http;

import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.LogPoint;
import braid.model.Position;
import braid.model.View;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The name of an HTTP writer, which holds all that any frontend must know to continue its sessions. Each answer renews it.
 *
 * @param table the table's {@link Feed#identity()}
 * @param since a stamp below all of the writer's writes, and above every session that a shard had forgotten by then
 * @param recoveries how many forced recoveries the cluster had had by then
 * @param checksum of the last of those, since a history that was lost may have had as many
 * @param epoch of the {@link #witness}, or {@link Lineage#UNKNOWN_EPOCH} if neither that nor the checksum is known
 * @param reached by shard, the point of the last write that was acknowledged, by which the shard tells that its disks were rolled back
 */
record WriterId(
        long table, long session, long since, int recoveries, int checksum, int epoch, Map<Integer, LogPoint> reached) {
    /** A rollback of whole disks takes back every shard, so one is enough to show it. */
    static final int WITNESS = View.partition(0);

    /** So many points fit a request line. A rollback takes the newest first. */
    private static final int MOST_POINTS = 128;

    /** The ids of earlier releases end after the stamp or the count. Each point takes 28 digits. */
    private static final Pattern FORM =
            Pattern.compile("[0-9a-f]{52}([0-9a-f]{4}([0-9a-f]{16}([0-9a-f]{28}){0," + MOST_POINTS + "})?)?");

    static WriterId parse(String text) {
        if (FORM.matcher(text).matches()) {
            Bytes bytes = Bytes.of(HexFormat.of().parseHex(text));
            int checked = bytes.length() - 4;
            ByteReader in = bytes.slice(0, checked).reader();
            WriterId id = new WriterId(
                    in.readFixed(6),
                    in.readFixed(8),
                    in.readFixed(8),
                    orZero(in, 2),
                    orZero(in, 4),
                    orZero(in, 4),
                    pointsIn(in));
            if ((int) bytes.slice(checked, 4).reader().readFixed(4)
                    == bytes.slice(0, checked).checksum()) {
                return id;
            }
        }
        throw Exchange.invalid(
                "Not a writer's id. Pass it exactly as its last answer, or POST /v1/tables/{table}/writers, returned it.");
    }

    /** Returns the id for the next request, once these points are acknowledged. */
    WriterId after(Map<Integer, LogPoint> acknowledged) {
        Map<Integer, LogPoint> all = new TreeMap<>(reached);
        all.putAll(acknowledged);
        Map<Integer, LogPoint> newest = new TreeMap<>();
        all.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(LogPoint::stamp).reversed()))
                .limit(MOST_POINTS)
                .forEach(each -> newest.put(each.getKey(), each.getValue()));
        return new WriterId(table, session, since, recoveries, checksum, epoch, newest);
    }

    boolean hasWitness() {
        return epoch != Lineage.UNKNOWN_EPOCH;
    }

    /** Returns a cursor of the moment at which the writer was made. */
    Cursor witness() {
        return new Cursor(
                table, WITNESS, Position.passed(since), Lineage.of(recoveries).withEpoch(epoch));
    }

    @Override
    public String toString() {
        ByteWriter out = new ByteWriter();
        out.writeFixed(table, 6);
        out.writeFixed(session, 8);
        out.writeFixed(since, 8);
        out.writeFixed(recoveries, 2);
        out.writeFixed(checksum, 4);
        out.writeFixed(epoch, 4);
        reached.forEach((shard, point) -> {
            out.writeFixed(shard, 2);
            out.writeFixed(point.stamp(), 8);
            out.writeFixed(point.epoch(), 4);
        });
        out.writeFixed(out.view().checksum(), 4);
        return HexFormat.of().formatHex(out.toArray());
    }

    private static Map<Integer, LogPoint> pointsIn(ByteReader in) {
        Map<Integer, LogPoint> points = new TreeMap<>();
        while (in.hasRemaining()) {
            points.put((int) in.readFixed(2), new LogPoint(in.readFixed(8), (int) in.readFixed(4)));
        }
        return points;
    }

    private static int orZero(ByteReader in, int bytes) {
        return in.hasRemaining() ? (int) in.readFixed(bytes) : 0;
    }
}
