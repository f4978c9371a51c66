package braid.client;

import static braid.protocol.Arguments.require;

import braid.protocol.GroupProtocol;
import braid.protocol.GroupProtocol.Choice;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** How a {@link GroupWorker} takes part in a group. By default streams are shared out, and checkpoints kept, for it. */
public final class GroupOptions {
    final String group;
    final ReadOptions reading;
    boolean hasStart;
    String workerName = "";
    Choice choice = Choice.AUTOMATIC;
    int sessionMillis = 10_000;
    long pollTimeoutMicros = Long.MAX_VALUE;
    boolean manualProgress;
    long minEpoch;
    IntConsumer onLost = stream -> {};

    @Nullable
    CursorStore store;

    private GroupOptions(String group, String feed) {
        this.group = group;
        this.reading = ReadOptions.feed(feed);
        reading.group = group;
    }

    public static GroupOptions of(String group, String feed) {
        return new GroupOptions(group, feed);
    }

    /** Says where the group starts if it is new, which a new group must. One that exists goes on where it was. */
    public GroupOptions startingAt(Start start) {
        reading.from(start.forAllStreams());
        hasStart = true;
        return this;
    }

    /** Names the worker for {@code braid group show}. */
    public GroupOptions workerName(String name) {
        workerName = name;
        return this;
    }

    /** Takes the streams whose number modulo {@code workers} is {@code index}, also those that a resize makes. */
    public GroupOptions share(int index, int workers) {
        require(index >= 0 && index < workers, "A worker's index must be from 0 to one less than their number.");
        choice = new Choice(List.of(), index, workers);
        return this;
    }

    /** Takes exactly these streams. Of two workers that choose a stream, the later gets it. */
    public GroupOptions streams(Collection<Integer> numbers) {
        choice = new Choice(ReadOptions.checkedStreams(numbers), 0, 0);
        return this;
    }

    public GroupOptions streams(int... numbers) {
        return streams(Arrays.stream(numbers).boxed().toList());
    }

    /** Counts only what {@link GroupWorker#done} is told as processed, rather than all that came before a poll. */
    public GroupOptions manualProgress() {
        manualProgress = true;
        return this;
    }

    /** Calls back from inside {@code poll} when a stream goes. It is the last chance to say what is done there. */
    public GroupOptions onLost(IntConsumer callback) {
        onLost = callback;
        return this;
    }

    /** Resumes from the worker's own store. Tell {@link GroupWorker#done} each cursor once it is saved there. */
    public GroupOptions ownCursors(CursorStore cursors) {
        store = cursors;
        return manualProgress();
    }

    /**
     * Makes every later grant of the group have at least this epoch. Give one more than the highest that your database has stored: a
     * cluster that was restored knows nothing of the grants after its backup.
     */
    public GroupOptions minEpoch(long epoch) {
        require(
                epoch >= 0 && epoch <= GroupProtocol.HIGHEST_MIN_EPOCH,
                "The minimum epoch must be from 0 to %d.",
                GroupProtocol.HIGHEST_MIN_EPOCH);
        minEpoch = epoch;
        return this;
    }

    /** Sets how long the worker's process may be silent before its streams go to others; 10 s by default. */
    public GroupOptions sessionTimeout(Duration timeout) {
        require(
                timeout.compareTo(Duration.ofMillis(GroupProtocol.MIN_SESSION_MILLIS)) >= 0
                        && timeout.compareTo(Duration.ofMillis(GroupProtocol.MAX_SESSION_MILLIS)) <= 0,
                "The session timeout must be from 2 seconds to 1 hour.");
        sessionMillis = (int) timeout.toMillis();
        return this;
    }

    /**
     * Lets the worker fall silent, as if it had crashed, once it has not polled for so long. Its streams then go to others, and it rejoins
     * with its next poll. By default there is no limit, since a worker that is only slow would apply its batch after newer changes.
     */
    public GroupOptions pollTimeout(Duration timeout) {
        require(
                timeout.compareTo(Duration.ofSeconds(1)) >= 0 && timeout.compareTo(Duration.ofDays(1)) <= 0,
                "The poll timeout must be from 1 second to 1 day.");
        pollTimeoutMicros = timeout.toMillis() * 1000;
        return this;
    }

    /**
     * Finishes once the worker's streams have given every write that was acknowledged before it joined, and every other
     * worker that has a stream has been heard since.
     */
    public GroupOptions untilNow() {
        reading.untilNow();
        return this;
    }

    /** See {@link ReadOptions#via}. */
    public GroupOptions via(String... addresses) {
        reading.via(addresses);
        return this;
    }

    /** See {@link ReadOptions#bufferBytes}. */
    public GroupOptions bufferBytes(int bytes) {
        reading.bufferBytes(bytes);
        return this;
    }
}
