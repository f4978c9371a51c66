package braid.cli;

/** Tells the start script how many cores a JVM has here. */
public final class Cores {
    private Cores() {}

    public static void main(String[] arguments) {
        System.out.println("cores=" + Runtime.getRuntime().availableProcessors());
    }
}
