package io.bwbroker.cli.carrier;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResumeCommandTest {
    @Test
    void failsIfTheWaitAfterARestartRevealsALostConfiguration() {
        assertThatThrownBy(() -> ResumeCommand.checkConfigurationLoss(
                        createReport("awaiting_neighbour", false), createReport("awaiting_resume", true)))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("stays suspended");
    }

    /** The known issue recovery-51: after a rollback this must throw, because the initial report did not show the loss. */
    @Test
    void expectedFailureAcceptsALostConfigurationThatTheWaitForARecoveryReveals() {
        assertThatNoException()
                .isThrownBy(() -> ResumeCommand.checkConfigurationLoss(
                        createReport("recovering", false), createReport("awaiting_resume", true)));
    }

    @ParameterizedTest
    @CsvSource({"awaiting_neighbour, serving, false", "awaiting_resume, awaiting_resume, true"})
    void acceptsAnUnchangedConfigurationLoss(String initialState, String latestState, boolean isLost) {
        assertThatNoException()
                .isThrownBy(() -> ResumeCommand.checkConfigurationLoss(
                        createReport(initialState, isLost), createReport(latestState, isLost)));
    }

    private static JsonNode createReport(String state, boolean isConfigurationLost) {
        return Json.MAPPER.createObjectNode().put("state", state).put("configuration_lost", isConfigurationLost);
    }
}
