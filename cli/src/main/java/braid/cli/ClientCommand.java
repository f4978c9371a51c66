package braid.cli;

import braid.client.BraidClient;
import braid.host.real.Address;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Values;
import java.io.IOException;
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

    @Override
    public final Integer call() throws IOException {
        if (Values.addresses(servers()).stream().noneMatch(ClientCommand::mayAnswer)) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "No node is listening at " + servers() + ". Start a cluster with 'braid cluster up', or name a"
                            + " running node with --server or BRAID_SERVER.",
                    1000);
        }
        BraidClient client = BraidClient.builder()
                .servers(servers())
                .credentials(credentials())
                .build();
        try {
            run(client);
            client.close();
            return exitCode();
        } finally {
            client.abort();
        }
    }

    /** The client would retry a closed port until its timeout, while a person wants to hear of it at once. */
    private static boolean mayAnswer(Address server) {
        try (Socket socket = new Socket()) {
            socket.connect(server.resolve(), KNOCK_MILLIS);
            return true;
        } catch (SocketTimeoutException slow) {
            return true;
        } catch (IOException | BraidException absent) {
            return false;
        }
    }
}
