package braid.access;

import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import java.util.function.BooleanSupplier;

/** Tells the catalog of something in this node's own files. */
final class Declaration {
    private static final long PAUSE_MICROS = 500_000;

    private final NodeContext context;
    private final ToShard<Done> request;
    private final BooleanSupplier isRecorded;
    private boolean underWay;

    private Declaration(NodeContext context, ToShard<Done> request, BooleanSupplier isRecorded) {
        this.context = context;
        this.request = request;
        this.isRecorded = isRecorded;
    }

    /** Sends a request from now on, whenever this node is a member and the catalog lacks what the request says. */
    static void keep(NodeContext context, ToShard<Done> request, BooleanSupplier isRecorded) {
        Declaration declaration = new Declaration(context, request, isRecorded);
        context.catalog().onChange(declaration::sendIfDue);
        declaration.sendIfDue();
    }

    private void sendIfDue() {
        if (!underWay
                && !isRecorded.getAsBoolean()
                && context.catalog().members().stream().anyMatch(member -> member.node() == context.self())) {
            underWay = true;
            context.loop().execute(this::send);
        }
    }

    private void send() {
        Futures.whenDone(context.loop(), context.leaders().call(request), done -> pause(), refusal -> pause());
    }

    private void pause() {
        context.loop().schedule(PAUSE_MICROS, () -> {
            underWay = false;
            sendIfDue();
        });
    }
}
