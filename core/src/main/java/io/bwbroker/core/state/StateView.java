package io.bwbroker.core.state;

import com.google.common.collect.Streams;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.DomainView.CalendarStep;
import io.bwbroker.core.api.DomainView.HoldStatus;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.model.calendar.LinkCalendar;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.StateHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers queries about the in-memory state. Only a leader has {@code clockGuard}. */
public record StateView(
        DomainState state,
        BrokerEnvironment environment,
        BrokerOptions options,
        @Nullable ClockGuard clockGuard) implements DomainView {
    @Override
    public long getListingTimeS() {
        return clockGuard == null ? getTimeMs() / 1000 : clockGuard.getListingTimeS();
    }

    @Override
    public long getTimeMs() {
        return environment.getDomainTimeMs();
    }

    @Override
    public DomainConfig getConfig() {
        return state.getConfig().getMessage();
    }

    @Override
    public List<DescriptorRow> listDescriptors() {
        return Streams.stream(state.getConfig().getDescriptors().listRows())
                .filter(row -> !DescriptorTable.getDomainId(row).equals(state.getDomainId()))
                .toList();
    }

    @Override
    public List<LinkLoad> listLinks() {
        long nowS = getListingTimeS();
        List<LinkLoad> loads = new ArrayList<>();
        state.getLinks()
                .getCalendars()
                .forEach((id, calendar) -> loads.add(new LinkLoad(
                        id,
                        calendar.getCapacityMbps(),
                        calendar.getCommitted().getPeak(nowS, Long.MAX_VALUE),
                        calendar.getTotal().getPeak(nowS, Long.MAX_VALUE))));
        return loads;
    }

    @Override
    public List<HoldStatus> listHolds() {
        long nowMs = getTimeMs();
        return state.getHolds().getHolds().stream()
                .sorted(Comparator.comparingLong(hold -> hold.getDecision().getSeq()))
                .map(hold -> new HoldStatus(
                        hold.getAllocation(),
                        Math.max(0, nowMs - hold.getDecision().getTimeMs())))
                .toList();
    }

    @Override
    public @Nullable List<CalendarStep> listCalendarSteps(String linkId, long startS, long endS, int maxStepCount) {
        LinkCalendar calendar = state.getLinks().getCalendars().get(linkId);
        if (calendar == null) {
            return null;
        }
        long stepS = Math.ceilDiv(endS - startS, maxStepCount);
        List<CalendarStep> steps = new ArrayList<>();
        for (long timeS = startS; timeS < endS; timeS += stepS) {
            long stepEndS = Math.min(endS, timeS + stepS);
            steps.add(new CalendarStep(
                    timeS,
                    calendar.getCommitted().getPeak(timeS, stepEndS),
                    calendar.getTotal().getPeak(timeS, stepEndS)));
        }
        return steps;
    }

    @Override
    public RecoveryReport.State getRecoveryState() {
        return RecoveryReport.getState(
                state.getHeader(), state.getConfig().getTopology().getNeighbours(state.getDomainId()));
    }

    @Override
    public StateHeader getCounts() {
        return state.getHeader().toBuilder().clearMacKeyHigh().clearMacKeyLow().build();
    }

    @Override
    public int getOpenReservationCount() {
        return state.getOpenReservations().size();
    }

    @Override
    public int getLiveReservationCount() {
        return state.getLiveCounts().getTotalCount();
    }

    @Override
    public int getMaxLiveReservations() {
        return options.maxLiveReservations();
    }

    @Override
    public DiskSpace getDiskSpace() {
        return environment.getDiskSpace();
    }

    @Override
    public Set<String> listNeighboursBilledSince(long timeS) {
        return state.getRecentAttemptRecords().listNeighboursBilledSince(timeS);
    }
}
