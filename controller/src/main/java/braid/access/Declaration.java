package braid.access;

import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells the catalog of something in this node's own files. */
final class Declaration {
    private static final long PAUSE_MICROS = 500_000;

    private final NodeContext context;
    private final Supplier<Optional<? extends ToShard<Done>>> lacking;
    private boolean underWay;

    private Declaration(NodeContext context, Supplier<Optional<? extends ToShard<Done>>> lacking) {
        this.context = context;
        this.lacking = lacking;
    }

    /** From now on, whenever this node is a member, sends the request that says what the catalog lacks, if there is one. */
    static Declaration keep(NodeContext context, Supplier<Optional<? extends ToShard<Done>>> lacking) {
        Declaration declaration = new Declaration(context, lacking);
        context.catalog().onChange(declaration::sendIfDue);
        declaration.sendIfDue();
        return declaration;
    }

    void sendIfDue() {
        Optional<? extends ToShard<Done>> request = underWay ? Optional.empty() : lacking.get();
        if (request.isPresent()
                && context.catalog().members().stream().anyMatch(member -> member.node() == context.self())) {
            underWay = true;
            context.loop().execute(() -> send(request.get()));
        }
    }

    private void send(ToShard<Done> request) {
        Futures.whenDone(context.loop(), context.leaders().call(request), done -> pause(), refusal -> pause());
    }

    private void pause() {
        context.loop().schedule(PAUSE_MICROS, () -> {
            underWay = false;
            sendIfDue();
        });
    }
}
