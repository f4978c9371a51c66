package braid.cli;

import braid.client.BraidClient;
import braid.host.real.Address;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Values;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** A command that talks to a cluster. */
abstract class ClientCommand extends BraidCommand {
    private static final int KNOCK_MILLIS = 1000;

    abstract void run(BraidClient client) throws IOException;

    /** Returns the exit code after a {@link #run} that threw nothing. */
    int exitCode() {
        return 0;
    }

    /** Adds the command's own settings to its client's. */
    BraidClient.Builder configure(BraidClient.Builder client) {
        return client;
    }

    /** Returns whether a closed port is tried again until the client's timeout. */
    boolean waitsForServer() {
        return false;
    }

    @Override
    final boolean canConnect() {
        return true;
    }

    @Override
    public final Integer call() throws IOException {
        BraidClient client = configure(BraidClient.builder())
                .credentials(credentials())
                .servers(waitsForServer() ? servers() : listening(servers()))
                .zone(variable(BraidClient.ZONE_VARIABLE).orElse(""))
                .failOnFullDisk()
                .build();
        try {
            run(client);
            client.close();
            return exitCode();
        } finally {
            client.abort();
        }
    }

    /** Returns all the nodes of the local cluster that has a node at this address, or else just the address. */
    static String withLocalPeers(String servers) {
        return LocalCluster.runningAt(servers).map(LocalCluster::servers).orElse(servers);
    }

    /** The client would retry a closed port until its timeout, while a person wants to hear of it at once. */
    private static String listening(String servers) {
        if (Values.addresses(servers).stream().anyMatch(ClientCommand::mayAnswer)) {
            return servers;
        }
        return LocalCluster.runningAt(servers)
                .map(LocalCluster::servers)
                .orElseThrow(() -> new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "No node is listening at " + servers + ". Start a cluster with 'braid cluster up', or name a"
                                + " running node with --server or BRAID_SERVER.",
                        1000));
    }

    private static boolean mayAnswer(Address server) {
        try {
            return server.resolveAll().stream().anyMatch(ClientCommand::mayAnswerAt);
        } catch (BraidException unknown) {
            return false;
        }
    }

    private static boolean mayAnswerAt(InetSocketAddress address) {
        try (Socket socket = new Socket()) {
            socket.connect(address, KNOCK_MILLIS);
            return true;
        } catch (SocketTimeoutException slow) {
            return true;
        } catch (IOException absent) {
            return false;
        }
    }
}
