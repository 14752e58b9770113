package io.bwbroker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.admission.RuleSet;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.AdmissionRule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuleCompilerTest {
    @Test
    void compilesOnlyTheLatestRulesAndOnlyOnTheWorker() {
        List<Runnable> tasks = new ArrayList<>();
        RuleCompiler compiler = new RuleCompiler(tasks::add);
        Admission replaced = createAdmission("mbps < 1");
        Admission latest = createAdmission("not valid");

        assertThat(compiler.prepareRules(Admission.getDefaultInstance())).isTrue();
        assertThat(compiler.prepareRules(replaced)).isFalse();
        assertThat(compiler.prepareRules(latest)).isFalse();
        assertThat(compiler.prepareRules(latest)).isFalse();
        assertThat(tasks).hasSize(2);

        tasks.forEach(Runnable::run);
        assertThat(compiler.prepareRules(latest)).isTrue();
        assertThat(RuleSet.isCompiled(replaced)).isFalse();
    }

    private static Admission createAdmission(String expression) {
        return Admission.newBuilder()
                .addRules(AdmissionRule.newBuilder().setName("r").setExpression(expression))
                .build();
    }
}
