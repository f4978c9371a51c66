package braid.local;

import java.util.List;

/** What a node's options need to know of the JVM that will run it. The start script asks this class. */
public final class ThisJava {
    private ThisJava() {}

    /**
     * Returns the options that other versions of Java would refuse. Before Java 22, nothing is collected while any thread
     * compresses, and by default a thread that has waited for that three times runs "out of memory", however much is garbage.
     */
    static List<String> options() {
        return Runtime.version().feature() < 22
                ? List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:GCLockerRetryAllocationCount=10000")
                : List.of();
    }

    public static void main(String[] arguments) {
        System.out.println("cores=" + Runtime.getRuntime().availableProcessors());
        options().forEach(option -> System.out.println("option=" + option));
    }
}
