package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PageList;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Fields;
import braid.wire.Message;
import braid.wire.Records;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/**
 * Reading. Tags 30 to 59.
 *
 * <p>A subscriber picks an id, and is sent pages while it has credit; each costs its {@link braid.model.Page#weight()},
 * and the last may overdraw. Each page ends after the one before and starts at or before that one's end. The first
 * may be empty and end at the subscriber's own position.
 */
public final class ReadProtocol implements Vocabulary.Protocol {
    /**
     * Looks up a table or a feed.
     *
     * @param toWrite a token that may not write it is refused
     * @param knownIdentity 0, or a feed's identity: if the node's copy of the catalog has that feed, it need not be current
     */
    @Tag(30)
    public record Describe(String name, boolean toWrite, long knownIdentity) implements Request<Described> {
        public Describe(String name) {
            this(name, false, 0);
        }
    }

    /**
     * A feed, and how many forced recoveries the cluster has had.
     *
     * @param checksum of the last of those
     * @param atRest the catalog's leader has confirmed the feed, and no move was under way. So any other layout will
     *     begin after all that the shards had closed before the request.
     */
    @Tag(31)
    public record Described(Feed feed, int recoveries, int checksum, boolean atRest, Dates dates, long nowMillis)
            implements Message {}

    /** Asks, as a user of a feed, for the place of the recovery that has a {@linkplain Described#checksum checksum}. */
    @Tag(43)
    public record FindRecovery(int feed, int checksum) implements Request<FoundRecovery> {}

    /** How many recoveries there are up to that one, or -1 if it is of a history that the catalog has lost. */
    @Tag(44)
    public record FoundRecovery(int recoveries) implements Message {}

    /**
     * Asks, as a user of a feed, what has become of one term of a log that was given up.
     *
     * @param foundingShard whose slots the question is about
     * @param checksum of the last recovery or restore that the log's node had heard of
     * @param era in which the log ended
     */
    @Tag(1120)
    public record FindRecovered(int feed, int foundingShard, int checksum, int shard, long era, int termId)
            implements Request<Recovered> {}

    /**
     * Stamps in the present history.
     *
     * @param keptThrough the recoveries and restores since that one have kept all up to here
     * @param newerAbove every change above it was written after the log was given up or had ended, whatever the clocks showed
     * @param termEnd up to here the shard's log has that term, if only in history that has expired
     */
    @Tag(1121)
    public record Recovered(long keptThrough, long newerAbove, long termEnd) implements Message {}

    /** Fails with {@code CURSOR_UNSAFE} if a cursor of a feed is of a lost history. Retention has no say. */
    @Tag(45)
    public record CheckCursor(int feed, Cursor cursor) implements Request<Done> {}

    /** Asks where these streams (see {@link View#stream()}) are best read from a zone, or with none from anywhere. Any node can serve any of them. */
    @Tag(32)
    public record FindRelays(int feed, List<Integer> streams, String zone) implements Request<Relays> {
        public FindRelays(int feed, List<Integer> streams) {
            this(feed, streams, "");
        }
    }

    @Tag(33)
    public record Relays(List<Relay> relays) implements Message {}

    /** Streams to take on one connection, from the first of these addresses that works. */
    public record Relay(List<Integer> streams, List<String> addresses) {}

    public enum Edge {
        /** Before all that retention has not given up, in any shard. */
        EARLIEST,
        /** At or above every write acknowledged before the request, and below every write sent after the reply. */
        LATEST,
        /** Before the changes of a time. Unless that is in the future, it is also below every write sent after the reply. */
        TIME,
        /** The same for a time so long ago. */
        AGE,
        /** Before the rows of a {@linkplain Lineage#snapshotStamp snapshot} as of {@link #LATEST}. */
        SNAPSHOT
    }

    /**
     * Asks for one stamp for these streams, or if none is named for all. Read from {@link Position#passed} of it.
     *
     * @param firstLayout see {@link View#firstLayout()}
     * @param millis the time or the age, if the edge is one
     */
    @Tag(34)
    public record Locate(int feed, List<Integer> streams, Edge edge, boolean firstLayout, long millis)
            implements Request<Located> {
        public Locate(int feed, List<Integer> streams, Edge edge, boolean firstLayout) {
            this(feed, streams, edge, firstLayout, 0);
        }

        public Locate(int feed, List<Integer> streams, Edge edge) {
            this(feed, streams, edge, false);
        }

        @Override
        public Locate delayedBy(long micros) {
            return edge == Edge.AGE ? new Locate(feed, streams, edge, firstLayout, millis + micros / 1000) : this;
        }
    }

    /**
     * A start, and the parts of its {@link Lineage}. Groups store it.
     *
     * @param leaderEpochs for each of the request's streams, or empty
     * @param trimmedThrough for the earliest, the stamp up to which it lacks changes that retention has removed, or 0
     * @param isGiven whether the client named this stamp itself, so that asking again later gives the same
     */
    @Tag(35)
    public record Located(
            long stamp,
            int recoveries,
            long earliestAt,
            List<Integer> leaderEpochs,
            long trimmedThrough,
            boolean isGiven)
            implements Message {
        public Located(long stamp, int recoveries, long earliestAt, List<Integer> leaderEpochs, long trimmedThrough) {
            this(stamp, recoveries, earliestAt, leaderEpochs, trimmedThrough, false);
        }

        public Located(long stamp, int recoveries, long earliestAt, List<Integer> leaderEpochs) {
            this(stamp, recoveries, earliestAt, leaderEpochs, Stamps.NONE);
        }

        public Located(long stamp, int recoveries) {
            this(stamp, recoveries, Stamps.NONE, List.of());
        }

        public static Located given(long stamp, int recoveries) {
            return new Located(stamp, recoveries, Stamps.NONE, List.of(), Stamps.NONE, true);
        }

        /** Returns the lineage for any stream, which vouches for no epoch. */
        public Lineage lineage() {
            return new Lineage(recoveries, Lineage.UNKNOWN_EPOCH, earliestAt);
        }

        /** Returns the lineage for the stream at this place in the request. */
        public Lineage lineageOf(int place) {
            return leaderEpochs.isEmpty() ? lineage() : lineage().withEpoch(leaderEpochs.get(place));
        }
    }

    /** Starts a subscription after a cursor. A {@code group} that is not empty is named as the reader in the metrics. */
    @Tag(36)
    public record Subscribe(int id, View view, Position after, Lineage lineage, int creditBytes, String group)
            implements Message {
        public Subscribe {
            Cursor.requireValid(after, lineage);
        }

        public Subscribe(int id, View view, Position after, Lineage lineage, int creditBytes) {
            this(id, view, after, lineage, creditBytes, "");
        }
    }

    /** The next pages of some of a link's subscriptions, and for each page its subscription's id. */
    @Tag(37)
    public record Deliver(int[] ids, List<Page> pages, List<Dates.Shift> shifts) implements Message {
        static final Fields<Deliver> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, Deliver deliver) {
                PageList.of(deliver.pages).writeTo(out);
                for (int id : deliver.ids) {
                    out.writeSigned(id);
                }
                Records.writeList(out, Dates.Shift.class, deliver.shifts);
            }

            @Override
            public Deliver read(ByteReader in) {
                PageList pages = PageList.readFrom(in);
                int[] ids = new int[pages.size()];
                for (int i = 0; i < ids.length; i++) {
                    ids[i] = in.readInt();
                }
                return new Deliver(ids, pages, Records.readList(in, Dates.Shift.class));
            }
        };

        public Deliver {
            if (ids.length != pages.size()) {
                throw new IllegalArgumentException("Each page needs one id");
            }
        }

        public Deliver(int id, Page page, List<Dates.Shift> shifts) {
            this(new int[] {id}, List.of(page), shifts);
        }

        @Override
        public int sharedBytes() {
            return PageList.of(pages).weight();
        }
    }

    @Tag(38)
    public record Credit(int id, int bytes) implements Message {}

    /** Asks for a page, even an empty one, as soon as the stream is complete up to a stamp. Raises no stamp. */
    @Tag(39)
    public record Await(int id, long stamp) implements Message {}

    /** Says that a merger has made room for the entry with this stamp, which a shard holds back. */
    @Tag(49)
    public record Allow(int id, long stamp) implements Message {}

    @Tag(40)
    public record Unsubscribe(int id) implements Message {}

    /** The node has ended a subscription. If the failure is retryable, another node may do better. */
    @Tag(41)
    public record Ended(int id, Failure failure) implements Message {}

    /** The node has become slow, so its readers should ask anew where to read. It serves those who stay. */
    @Tag(42)
    public record Relocate() implements Message {}

    /** Tells a merger's node how many readers a relay passes a subscription's pages on to. */
    @Tag(1350)
    public record Audience(int id, int readers) implements Message {}

    /**
     * Says that a subscription's pages can be had sooner at the first of these nodes, which merges them. The others stand in for it. An
     * empty list takes that back, and is where each subscription begins. It comes before the next page that has changes.
     */
    @Tag(1351)
    public record Shortcut(int id, List<String> addresses) implements Message {}
}
