package braid.bench.run;

import braid.bench.crew.Crew;
import braid.bench.crew.Share;
import braid.bench.workload.Workload;
import braid.host.real.Address;
import braid.model.BraidException;
import braid.model.ErrorCode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which several generators share a workload. */
public final class CrewOptions {
    @Option(names = "--generators", paramLabel = "N", description = "How many processes share the workload.")
    int generators = 1;

    @Option(names = "--generator", paramLabel = "I", description = "Which of them this is, from 0.")
    int generator;

    @Option(names = "--meet-at", paramLabel = "HOST:PORT", description = "Where generator 0 listens for the others.")
    @Nullable
    String meetAt;

    public int generators() {
        return generators;
    }

    /** Returns this generator's share, or throws if the options do not go together. */
    public Share share(boolean hasServer) {
        if (generators < 1 || generator < 0 || generator >= generators) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "--generator must be from 0 to one less than --generators.");
        }
        if (generators > 1 && (meetAt == null || !hasServer)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Several generators need --server, and --meet-at with an address of generator 0.");
        }
        return new Share(generator, generators);
    }

    public Crew meet(Workload workload) throws InterruptedException {
        return meetAt == null
                ? Crew.alone()
                : Crew.meet(share(true), Address.parse(meetAt).resolve(), workload);
    }
}
