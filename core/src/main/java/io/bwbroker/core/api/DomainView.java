package io.bwbroker.core.api;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.StateHeader;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Read access to a domain's in-memory state, valid on the state thread only. */
public interface DomainView {
    /** The peaks are those of the calendar from now on. */
    record LinkLoad(String id, long capacityMbps, long peakCommittedMbps, long peakTotalMbps) {}

    @Immutable
    record HoldStatus(Allocation allocation, long ageMs) {}

    /** The load from {@code timeS} until the next step. */
    record CalendarStep(long timeS, long committedMbps, long totalMbps) {}

    /** Returns the domain's Unix time: that of a majority of its clocks where known. */
    long getTimeMs();

    /** Returns the time after which an allocation must end to be listed. Clocks that have stepped ahead do not affect it. */
    long getListingTimeS();

    /** Returns the same instance until the configuration changes. It is empty until the first leader has logged it. */
    DomainConfig getConfig();

    /** Returns what the directory is derived from, without this domain's own row. */
    List<DescriptorRow> listDescriptors();

    List<LinkLoad> listLinks();

    List<HoldStatus> listHolds();

    /** Returns the peaks of at most {@code maxStepCount} equal parts of the interval, or null for an unknown link. */
    @Nullable
    List<CalendarStep> listCalendarSteps(String linkId, long startS, long endS, int maxStepCount);

    /** Returns the counts of ledger records. The MAC key is cleared. */
    StateHeader getCounts();

    RecoveryReport.State getRecoveryState();

    /** Returns the number of reservations that are undecided or committing. */
    int getOpenReservationCount();

    /** Returns the number of holds and allocations that count toward {@link #getMaxLiveReservations}. */
    int getLiveReservationCount();

    int getMaxLiveReservations();

    /** As {@link BrokerEnvironment#getDiskSpace}. */
    DiskSpace getDiskSpace();

    /** Returns the neighbours, former ones too, whose border has a charge or credit that is billed at or after {@code timeS}. */
    Set<String> listNeighboursBilledSince(long timeS);
}
