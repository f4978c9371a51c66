package braid.client;

/** Manages tables, feeds and nodes. */
public final class Admin {
    Admin(BraidClient client) {}
}
