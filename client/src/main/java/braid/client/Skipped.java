package braid.client;

import braid.protocol.GroupProtocol.GroupStatus;

/**
 * The outcome of a skip, or of its preview.
 *
 * @param passed whether the group was past the change already, so that nothing was copied or stored
 * @param group as it is, or would be, with the skip
 */
public record Skipped(Change change, boolean passed, GroupStatus group) {}
