package braid.peer;

import braid.link.Request;
import braid.wire.Message;

/** A request that a shard's leader answers. */
public interface ToShard<R extends Message> extends Request<R> {
    int shard();
}
