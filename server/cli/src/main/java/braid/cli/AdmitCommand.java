package braid.cli;

import braid.client.BraidClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "admit",
        description = {
            "Let a host join a secured cluster that does not know its certificate.",
            "That is needed after a restore, which may have lost the removal of a host."
        },
        footer = "  braid node admit 9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08")
final class AdmitCommand extends ClientCommand {
    private record Admitted(String admitted) {}

    @Parameters(paramLabel = "CERTIFICATE", description = "The hash in the log of the node that waits.")
    String certificate = "";

    @Override
    void run(BraidClient client) {
        client.await(client.tokens().admitHost(certificate));
        output().print(new Admitted(certificate), "The host is admitted. Its nodes join by themselves.");
    }
}
