package io.bwbroker.node.reconcile;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.reconcile.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Times reconciliations of two domains in one process (docs/internals/testing.md). The argument is the charge count. */
public final class ReconciliationBenchmark {
    private ReconciliationBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int chargeCount = Integer.parseInt(arguments[0]);
        Path directory = Files.createTempDirectory("bwbroker-reconciliation");
        try (TestFederation federation = new TestFederation(directory)) {
            federation.writeCharges("a", chargeCount);
            federation.writeCharges("b", chargeCount);
            for (int missingCount : new int[] {0, 3, 2000}) {
                for (int seq = 1; seq <= missingCount; seq++) {
                    federation.changeEntry("b", Table.CHARGE, seq, _ -> null);
                }
                long startNanos = System.nanoTime();
                Statement statement = federation.reconcile("a", "b");
                System.out.printf(
                        "missing=%d named=%d elapsed_ms=%d%n",
                        missingCount, statement.getDifferencesCount(), (System.nanoTime() - startNanos) / 1_000_000);
            }
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
