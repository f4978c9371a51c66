package braid.fanout;

import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.Page;
import braid.model.Position;
import braid.model.View;
import braid.peer.Inlet;
import braid.peer.Inlets;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.Subscribe;
import braid.wire.Message;
import java.util.List;

/** The pages of a view, relayed from a replica of its home shard, which may be this very node. */
final class Upstream extends Inlet implements PageSource {
    private final View view;
    private final Sink sink;
    private Position position;
    private int recoveries;

    Upstream(Inlets inlets, int home, View view, Position after, int recoveries, Sink sink) {
        super(inlets, home, WINDOW_BYTES);
        this.view = view;
        this.position = after;
        this.recoveries = recoveries;
        this.sink = sink;
    }

    void onPage(Page page) {
        received(page.weight());
        position = page.to();
        recoveries = page.recoveries();
        sink.onPage(page);
    }

    @Override
    protected Message subscription(int id, int credit) {
        return new Subscribe(id, view, position, recoveries, credit);
    }

    @Override
    protected int firstChoice(NodeContext context, List<Integer> replicas) {
        return context.mergerPlace(view.stream()); // All relays choose alike, so that a stream has one merger.
    }

    @Override
    protected void onFailed(BraidException reason) {
        sink.onFailed(reason);
    }
}
