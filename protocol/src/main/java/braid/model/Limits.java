package braid.model;

/** The sizes beyond which Braid refuses. */
public final class Limits {
    /** The characters in the name of a table or a feed, as in that of a Kafka topic. */
    public static final int NAME_CHARS = 249;

    public static final int KEY_BYTES = 16 << 10;
    public static final int VALUE_BYTES = 1 << 20;

    /** A named writer cannot leave out a change of its source, so its values may be larger, and its batches as a pinned table's. */
    public static final int NAMED_VALUE_BYTES = 8 << 20;

    public static final int HEADERS = 32_768;
    /** A whole change, as it is stored. Its headers may have the room that its key and value leave. */
    public static final int CHANGE_BYTES = VALUE_BYTES + (96 << 10);
    /** One writer's batch for one shard; room for the largest change. */
    public static final int BATCH_BYTES = VALUE_BYTES + (128 << 10);

    /** The same for a pinned table, in which a Kafka producer's batch is never divided: 8 MiB, and its partition's ids. */
    public static final int PINNED_BATCH_BYTES = 9 << 20;

    /** Only a named writer's value or a pinned table's batch makes a piece or a page larger. Those who hold such a one count its real size. */
    public static final int OUTSIZE_BYTES = 2 << 20;

    public static final int FRAME_BYTES = 16 << 20;
    public static final int PARTITIONS = 1 << 23;
    public static final int STREAMS = 4096;
    public static final int GROUP_NAME_CHARS = 255;
    /** The most skips that one group keeps. */
    public static final int SKIPS = 100;

    /** Tables ever created in one cluster. */
    public static final int TABLES = 65_534;

    public static final int NAMED_WRITERS = 1000;
    /** A change's position in the source of a named writer. */
    public static final int POSITION_BYTES = 64;

    public static final int WRITER_STATE_BYTES = 1 << 20;

    private Limits() {}
}
