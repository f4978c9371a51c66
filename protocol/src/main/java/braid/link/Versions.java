package braid.link;

/** The cluster versions that a program speaks. One number covers the messages, the stored data and the behaviour of replicas. */
public record Versions(int oldest, int newest) {
    /** The version of a cluster, a log or a data folder that has recorded none. */
    public static final int FIRST = 8;

    public static final Versions OF_THIS_RELEASE = new Versions(LinkProtocol.OLDEST_VERSION, LinkProtocol.VERSION);
}
