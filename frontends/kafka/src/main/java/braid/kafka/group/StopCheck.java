package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.connection.Call;
import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.KafkaChecks.DrawLine;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Turns away the consumers of a group that a restore or a forced recovery has stopped. Nothing that a client does shows that its program
 * has seen an error, so only an operator ends the stop.
 */
final class StopCheck {
    private StopCheck() {}

    /**
     * Fails with {@code CURSOR_UNSAFE} for such a group. One that may have been lost is made first, so
     * that an operator finds it, and it remembers that it may have lost offsets in these topics.
     */
    static CompletableFuture<GroupTicket> ticketUnlessStopped(Call<?> call, String group, List<String> topics) {
        return call.groupReader().call(new GetGroupTicket(group)).thenCompose(ticket -> {
            if (!ticket.stopsKafkaGroup()) {
                return completedFuture(ticket);
            }
            CompletableFuture<?> noted =
                    ticket.mayBeOfALostGroup() ? noteLoss(call.caller(), group, topics, ticket) : completedFuture(null);
            return noted.thenCompose(done -> Futures.refused(
                    ErrorCode.CURSOR_UNSAFE,
                    "Group '" + group
                            + "' is stopped, since it may have processed records that a restore or a forced recovery"
                            + " has given up. Check its copy, then run 'braid group resume' or 'braid group seek'."
                            + " Repeat any seek or drop that was lost."));
        });
    }

    /** Writes nothing twice, since a seek or a resumption fails if the group changes meanwhile. */
    private static CompletableFuture<KafkaGroup> noteLoss(
            Caller caller, String group, List<String> topics, GroupTicket ticket) {
        return caller.client
                .call(new DrawLine())
                .thenCompose(line -> caller.client
                        .call(new ReadKafkaGroup(group))
                        .thenCompose(record -> {
                            Generation before = Generation.decode(record.state());
                            Generation state = before.withLossAfter(ticket.lostAfter(), topics, line);
                            if (record.revision() != 0 && state.equals(before)) {
                                return completedFuture(record);
                            }
                            List<String> begun = state.beginnings().stream()
                                    .map(Generation.Beginning::topic)
                                    .toList();
                            KafkaGroup doubted = new KafkaGroup(
                                    record.revision(),
                                    record.members(),
                                    record.offsets(),
                                    state.encode(),
                                    0,
                                    begun,
                                    false,
                                    0,
                                    !record.hasProgress(),
                                    Generation.givenAt(state.protocolType(), state.beginnings(), record.offsets()));
                            return caller.client.call(new WriteKafkaGroup(group, doubted, ticket, true));
                        }));
    }
}
