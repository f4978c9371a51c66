import braid.client.BraidClient;
import braid.host.faults.FaultProtocol.SlowDisk;

/** Waits for a line of input, and then slows each sync of some nodes. Arguments: their addresses, milliseconds added, seconds. */
public class SlowDisks {
    public static void main(String[] args) throws Exception {
        System.in.read();
        for (String server : args[0].split(",")) {
            try (BraidClient client = BraidClient.connect(server)) {
                client.await(client.call(new SlowDisk(Long.parseLong(args[1]) * 1000, 0, Long.parseLong(args[2]) * 1_000_000)));
            }
        }
    }
}
