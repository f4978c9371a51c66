package braid.http;

/** Managing tables and feeds. */
final class AdminRoutes {
    private AdminRoutes() {}

    static void addTo(Routes routes) {}
}
