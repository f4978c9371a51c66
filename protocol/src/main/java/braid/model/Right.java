package braid.model;

/**
 * What a token may do with some tables and feeds.
 *
 * @param names one name, or with {@code *} at the end every name that starts so
 */
public record Right(Level level, String names) {
    public static final String EVERY_NAME = "*";

    public enum Level {
        /** See how they are laid out and how far their groups have got, but none of their changes. */
        SEE,
        READ,
        WRITE,
        /** Read, write, create, reshape and drop. On every name, also manage nodes, tokens and all groups. */
        ADMIN;

        boolean includes(Level wanted) {
            return wanted == this || wanted == SEE || this == ADMIN;
        }
    }

    /** Returns whether this covers a name. Only a right on every name covers {@link #EVERY_NAME}. */
    boolean allows(Level wanted, String name) {
        return level.includes(wanted)
                && (names.endsWith("*") ? name.regionMatches(0, names, 0, names.length() - 1) : name.equals(names));
    }
}
