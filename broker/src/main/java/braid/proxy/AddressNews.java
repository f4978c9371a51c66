package braid.proxy;

import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import braid.link.Links;
import java.util.HashMap;
import java.util.Map;

/** Tells this node's clients when another node changes its address, so that they have a way on when this one goes too. */
public final class AddressNews {
    private final Catalog catalog;
    private final Links links;
    private final Map<Integer, String> known = new HashMap<>();

    private AddressNews(Catalog catalog, Links links) {
        this.catalog = catalog;
        this.links = links;
    }

    public static void start(Catalog catalog, Links links) {
        AddressNews news = new AddressNews(catalog, links);
        news.review();
        catalog.onChange(news::review);
    }

    private void review() {
        for (Member member : catalog.members()) {
            String address = member.card().address();
            String former = known.put(member.node(), address);
            if (former != null && !former.equals(address)) {
                links.announce(address);
            }
        }
    }
}
