package io.bwbroker.node.reconcile;

import io.bwbroker.core.store.StoreKeys.Table;
import io.bwbroker.node.storage.TestDirectory;
import io.bwbroker.proto.reconcile.Statement;
import java.io.IOException;

/** Times reconciliations of two domains in one process (docs/reconciliation.md). The argument is the charge count. */
public final class ReconciliationBenchmark {
    private ReconciliationBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int chargeCount = Integer.parseInt(arguments[0]);
        try (TestDirectory directory = TestDirectory.create();
                TestFederation federation = new TestFederation(directory.path())) {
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
        }
    }
}
