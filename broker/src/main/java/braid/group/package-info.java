/**
 * Groups: who reads which stream, how far they have come, and who must wait at a hand-off. A group is one register of
 * the shard that its name picks, and its coordinator runs on that shard's leader. No change passes through here.
 *
 * <p>A request goes from {@link GroupRouter}, on any node, to {@code Requests} on that leader. The group's
 * {@code Coordinator} hears its workers through {@code Sessions} and {@code Reports}, changes the {@code GroupRecord}
 * through its {@code GroupRegister}, and answers with {@code Replies}.
 *
 * <p>May use: protocol, catalog, fanout, peer, replication, shard, shard.loss, shard.subscription, shard.write.
 */
@NullMarked
package braid.group;

import org.jspecify.annotations.NullMarked;
