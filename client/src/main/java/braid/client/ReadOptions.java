package braid.client;

import static braid.protocol.Arguments.require;

import braid.model.Cursor;
import braid.model.View;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** What a {@link Reader} reads. By default: the whole feed, under one cursor, from the earliest change, for ever. */
public final class ReadOptions {
    static final int DEFAULT_BUFFER_BYTES = 16 << 20;

    final String feed;
    Start start = Start.earliest();
    boolean untilNow;
    boolean cachedFeed;
    String group = "";
    List<String> via = List.of();
    int bufferBytes = DEFAULT_BUFFER_BYTES;
    private boolean firstLayout;
    private List<Integer> streams = List.of();

    private ReadOptions(String feed) {
        this.feed = feed;
    }

    /** Reads a feed, or a table as the feed of its own name. */
    public static ReadOptions feed(String name) {
        return new ReadOptions(name);
    }

    /** Reads these streams, each under its own cursor. Their hand-offs must be handled; see {@link Reader#pass}. */
    public ReadOptions streams(Collection<Integer> numbers) {
        streams = checkedStreams(numbers);
        return this;
    }

    public ReadOptions streams(int... numbers) {
        return streams(Arrays.stream(numbers).boxed().toList());
    }

    /** Reads all streams merged into one. This is the default, unless the start has cursors of something else. */
    public ReadOptions wholeFeed() {
        streams = List.of(View.WHOLE_FEED);
        return this;
    }

    /** Reads one partition of a table. */
    public ReadOptions partition(int partition) {
        require(partition >= 0 && partition < Integer.MAX_VALUE, "There is no partition %d.", partition);
        streams = List.of(View.partition(partition));
        return this;
    }

    public ReadOptions from(Start where) {
        start = where;
        return this;
    }

    /** Finishes once every write that was acknowledged before the reader opened has been read. */
    public ReadOptions untilNow() {
        untilNow = true;
        return this;
    }

    /** Reads streams as the feed's first layout had them, whatever has moved since. They have no hand-offs. */
    public ReadOptions firstLayout() {
        firstLayout = true;
        return this;
    }

    /** Opens from cursors without asking the catalog's leader. What is read is the same, but {@link Reader#feed()} may lack recent moves. */
    public ReadOptions cachedFeed() {
        cachedFeed = true;
        return this;
    }

    /** Reads only through these nodes. */
    public ReadOptions via(String... addresses) {
        via = Addresses.parse(String.join(",", addresses));
        return this;
    }

    /** Bounds the compressed pages that wait for {@code poll}; each stream may overshoot by a page. Default 16 MiB. */
    public ReadOptions bufferBytes(int bytes) {
        require(bytes > 0, "The buffer must have a positive size.");
        bufferBytes = bytes;
        return this;
    }

    boolean readsFirstLayout() {
        return firstLayout
                || (!start.cursors.isEmpty() && start.cursors.stream().allMatch(Cursor::firstLayout));
    }

    List<Integer> selection() {
        if (!streams.isEmpty()) {
            return streams;
        }
        return start.cursors.isEmpty()
                ? List.of(View.WHOLE_FEED)
                : start.cursors.stream().map(Cursor::stream).toList();
    }

    /** Returns streams' numbers in order, each once. */
    static List<Integer> checkedStreams(Collection<Integer> numbers) {
        require(!numbers.isEmpty(), "Name at least one stream.");
        require(numbers.stream().allMatch(stream -> stream >= 0), "Streams are numbered from 0.");
        return numbers.stream().distinct().sorted().toList();
    }
}
