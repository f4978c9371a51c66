package braid.kafka;

import braid.model.Feed;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A topic's id is its feed's identity and number, so it never stands for a later topic of the name. Inside the frontend an id travels
 * as an <em>alias</em>: a name that no request can carry, which a {@link Caller} looks up like any other.
 */
final class TopicIds {
    /** Half of a surrogate pair, which no decoder of UTF-8 gives. */
    private static final String MARK = String.valueOf(Character.MIN_LOW_SURROGATE);

    private TopicIds() {}

    static Uuid of(Feed topic) {
        return of(topic.identity(), topic.id());
    }

    static Uuid of(long identity, int feed) {
        return new Uuid(identity, feed);
    }

    static String aliasOf(Uuid id) {
        return MARK + id;
    }

    /** Returns what a {@link Caller} looks up for a request's topic, which has a name or an id. */
    static String nameOrAlias(@Nullable String name, Uuid id) {
        return name != null && id.equals(Uuid.ZERO_UUID) ? name : aliasOf(id);
    }

    /** Returns the id that a name stands for, or null if it is no alias. */
    static @Nullable Uuid idIn(String name) {
        return name.startsWith(MARK) ? Uuid.fromString(name.substring(MARK.length())) : null;
    }

    static String printable(String name) {
        return name.startsWith(MARK) ? "the topic with the id " + idIn(name) : name;
    }
}
