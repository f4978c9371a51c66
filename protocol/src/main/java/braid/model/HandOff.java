package braid.model;

import java.util.List;

/**
 * The point at which a new layout changes one stream.
 *
 * @param layout the new layout's version
 * @param stamp changes up to here follow the old layout
 * @param givers the streams that this one takes partitions from. To keep each key in order, they must be processed up
 *     to {@code stamp} before this one goes on. Empty if this stream only gives.
 * @param streams how many streams the feed has from here on
 * @param retired whether this stream ends here
 */
public record HandOff(long layout, long stamp, List<Integer> givers, int streams, boolean retired) {}
