package io.bwbroker.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs the operating system's tools. */
final class SystemTools {
    private SystemTools() {}

    /** Throws with the tool's output if it is missing or fails. */
    static void runTool(String input, String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (var standardInput = process.getOutputStream()) {
            standardInput.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }
}
