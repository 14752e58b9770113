package io.bwbroker.cli.carrier;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResumeCommandTest {
    @ParameterizedTest
    @CsvSource({"awaiting_neighbour", "recovering"})
    void failsIfTheWaitRevealsALostConfiguration(String initialState) {
        assertThatThrownBy(() -> ResumeCommand.checkConfigurationLoss(
                        createReport(initialState, false), createReport("awaiting_resume", true)))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("stays suspended");
    }

    @Test
    void acceptsTheLostConfigurationOfARestore() {
        assertThatNoException()
                .isThrownBy(() -> ResumeCommand.checkConfigurationLoss(
                        createReport("recovering", false),
                        createReport("awaiting_resume", true).put("follows_restore", true)));
    }

    @ParameterizedTest
    @CsvSource({"awaiting_neighbour, serving, false", "awaiting_resume, awaiting_resume, true"})
    void acceptsAnUnchangedConfigurationLoss(String initialState, String latestState, boolean isLost) {
        assertThatNoException()
                .isThrownBy(() -> ResumeCommand.checkConfigurationLoss(
                        createReport(initialState, isLost), createReport(latestState, isLost)));
    }

    @Test
    void abandonsNoDepositsOfAWitnessThatIsSendingThem() {
        ObjectNode report = createReport("recovering", false);
        report.putArray("awaited_witnesses").add("b");
        report.putArray("neighbours").addObject().put("domain", "c").put("state", "scanning");
        ObjectNode witness = report.withArrayProperty("neighbours")
                .addObject()
                .put("domain", "b")
                .put("state", "unheard");
        assertThatNoException().isThrownBy(() -> ResumeCommand.checkNoWitnessIsScanning(report));

        witness.put("state", "scanning");

        assertThatThrownBy(() -> ResumeCommand.checkNoWitnessIsScanning(report))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("the witness b is still sending");
    }

    private static ObjectNode createReport(String state, boolean isConfigurationLost) {
        return Json.MAPPER.createObjectNode().put("state", state).put("configuration_lost", isConfigurationLost);
    }
}
