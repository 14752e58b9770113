package io.bwbroker.core.broker;

import static io.bwbroker.core.broker.warmup.LocalFederation.START_S;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.broker.warmup.LocalFederation;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.Terms;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrokerTest {
    private final LocalFederation federation = new LocalFederation("a-b", "b-z", "a-c", "c-d", "d-z");

    @Test
    void chargesOnceInEachDomainAndReplaysTheOutcome() {
        Reservation confirmed = reserve("r", createRequest(1000));
        assertThat(confirmed.getHopsList())
                .extracting(Hop::getDomain, Hop::getChargeMicros)
                .containsExactly(tuple("a", 1100L), tuple("b", 1100L), tuple("z", 1100L));
        federation.advanceTime(3_000_000);
        assertThat(reserve("r", createRequest(1000).clearDurationS().setEndS(START_S + 3600)))
                .isEqualTo(confirmed);
        assertThat(getFailure("r", createRequest(2000)).kind()).isEqualTo(Reply.Kind.PARAMETER_MISMATCH);
        List<LedgerEntry> charges = new ArrayList<>();
        List.of("a", "b", "c", "z")
                .forEach(domain -> federation.getHistory(domain).scanCharges(0, charges::add));
        assertThat(charges)
                .extracting(LedgerEntry::getPayer, LedgerEntry::getDownstreamMicros)
                .containsExactly(tuple("jelvane", 2200L), tuple("a", 1100L), tuple("b", 0L));
    }

    @Test
    void followerDerivesTheReservationThatTheLeaderAnswers() {
        Reservation plain = reserve("1" + "r".repeat(127), createRequest(1000).putLabels("match", "Málaga"));
        Reservation local = reserve("2", createRequest(1000).setDestination("other-a"));
        Reservation routed = reserve(
                "3",
                createRequest(1000).setPath(Path.newBuilder().addLinks("a.b").addLinks("b.z")));
        setCapacity("b", "b.z", 2000);
        Reservation diverted = reserve("4", createRequest(1000));

        List<Reservation> stored = new ArrayList<>();
        federation.getHistory("a").scanReservations("jelvane", "", stored::add);
        assertThat(stored)
                .containsExactly(plain, local, routed, diverted)
                .allMatch(reservation -> reservation.getPhase() == Reservation.Phase.CONFIRMED);
        assertThat(diverted.getEarlierRefusalsList()).hasSize(1);
    }

    @Test
    void reservesBetweenTwoSitesOfOneDomain() {
        assertThat(reserve("r", createRequest(1000).setDestination("other-a")).getTotalMicros())
                .isEqualTo(1100);
    }

    @Test
    void routesAroundAFullLinkAndReportsTheLastRefusal() {
        setCapacity("b", "b.z", 0);
        setCapacity("d", "d.z", 1000);
        assertThat(reserve("first", createRequest(1000)).getPathList()).containsExactly("a.c", "c.d", "d.z");
        Reservation refused = reserve("second", createRequest(1));
        assertThat(refused.getRefusal().getLink()).isEqualTo("d.z");
        assertThat(refused.getEarlierRefusalsList())
                .extracting(Refusal::getLink)
                .containsExactly("b.z");
        assertThat(refused.getHopsList())
                .extracting(Hop::getAdmitted, Hop::hasChargeMicros)
                .containsExactly(tuple(true, false), tuple(true, false), tuple(false, false));
        assertThat(federation.getBroker("c").getLocalView().listHolds()).isEmpty();
    }

    @Test
    void namesAnOutageOrMaintenanceAsTheCauseOfARefusal() {
        reserve("first", createRequest(60_000).setDestination("other-a"));
        ConfigChange window = ConfigChange.newBuilder()
                .setPutMaintenanceWindow(MaintenanceWindow.newBuilder()
                        .setId("w")
                        .setLink("site-a")
                        .setStartS(START_S)
                        .setEndS(START_S + 600)
                        .setCapacityMbps(70_000))
                .build();
        federation.<DomainConfig>call(callback -> federation.getBroker("a").changeConfig("operator", window, callback));
        assertThat(reserve("second", createRequest(20_000).setDestination("other-a"))
                        .getRefusal()
                        .getDetail())
                .isEqualTo("an outage or maintenance leaves less than 20000 Mbps on site-a");
        assertThat(reserve("third", createRequest(50_000).setDestination("other-a"))
                        .getRefusal()
                        .getDetail())
                .isEqualTo("committed reservations leave less than 50000 Mbps on site-a");

        Outage outage = Outage.newBuilder()
                .setId("o")
                .setLink("site-a")
                .setStartS(START_S + 600)
                .setEndS(START_S + 1200)
                .build();
        federation.<Outage>call(callback -> federation.getBroker("a").putOutage("operator", outage, callback));
        assertThat(reserve("fourth", createRequest(50_000).setDestination("other-a"))
                        .getRefusal()
                        .getDetail())
                .isEqualTo("an outage or maintenance leaves less than 50000 Mbps on site-a");
    }

    @Test
    void namesTheRuleThatRefuses() {
        Terms terms = Terms.newBuilder()
                .setAdmission(Admission.newBuilder()
                        .addRules(AdmissionRule.newBuilder()
                                .setName("small-mornings")
                                .setExpression("mbps <= 2000 || start.getHours('UTC') != 8 || 'x' in domains")))
                .build();
        assertThat(changeConfig("z", ConfigChange.newBuilder().setSetTerms(terms)))
                .isInstanceOf(Reply.Success.class);
        assertThat(reserve("small", createRequest(2000)).getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(reserve("late", createRequest(2001).setStartS(START_S + 3600))
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);
        assertThat(reserve("large", createRequest(2001)).getRefusal().getRule()).isEqualTo("small-mornings");
    }

    @Test
    void rejectsARuleThatIsNotBoolean() {
        Terms terms = Terms.newBuilder()
                .setAdmission(Admission.newBuilder()
                        .addRules(AdmissionRule.newBuilder().setName("sum").setExpression("mbps + 1")))
                .build();
        assertThat(changeConfig("z", ConfigChange.newBuilder().setSetTerms(terms))
                        .toString())
                .contains("INVALID", "rule sum is invalid");
    }

    @Test
    void treatsThePriceLimitAsInclusive() {
        assertThat(reserve("exact", createRequest(1000).setMaxPriceMicros(3300)).getPhase())
                .isEqualTo(Phase.CONFIRMED);
        assertThat(reserve("low", createRequest(1000).setMaxPriceMicros(3299))
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.PRICE);
    }

    @Test
    void extendsWithoutAGapAndRoutesABackupApart() {
        Reservation primary = reserve("primary", createRequest(SampleConfigs.CAPACITY_MBPS));
        Reservation extension = reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("primary").setDurationS(60));
        assertThat(extension.getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(extension.getStartS()).isEqualTo(primary.getEndS());
        assertThat(extension.getPathList()).isEqualTo(primary.getPathList());
        assertThat(reserve("backup", createRequest(1).setStartS(START_S + 9000).setDiverseFrom("primary"))
                        .getPathList())
                .contains("c.d");
        assertThat(reserve(
                                "pinned",
                                createRequest(1)
                                        .setDiverseFrom("primary")
                                        .setPath(Path.newBuilder().addAllLinks(primary.getPathList())))
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.NO_ROUTE);
    }

    @Test
    void releaseFreesCapacityAndWritesOneCreditPerDomain() {
        reserve("r", createRequest(SampleConfigs.CAPACITY_MBPS));
        assertThat(setCapacity("b", "b.z", 9999).toString()).contains("CONFLICT");
        federation.advanceTime(900_000);
        for (int i = 0; i < 2; i++) {
            Reservation released = getValue(
                    federation.call(callback -> federation.getBroker("a").release("jelvane", "r", callback)));
            assertThat(released.getPhase()).isEqualTo(Phase.RELEASED);
        }
        List<LedgerEntry> credits = new ArrayList<>();
        federation.getHistory("b").scanCredits(0, credits::add);
        assertThat(credits)
                .extracting(LedgerEntry::getAmountMicros, LedgerEntry::getDownstreamMicros)
                .containsExactly(tuple(7500L, 7500L));
        assertThat(setCapacity("b", "b.z", 0)).isInstanceOf(Reply.Success.class);
    }

    @Test
    void quoteHoldsAndRecordsNothing() {
        setCapacity("b", "b.z", 0);
        Reservation quote = getValue(federation.call(callback ->
                federation.getBroker("a").quote("jelvane", createRequest(1000).build(), callback)));
        assertThat(quote.getTotalMicros()).isEqualTo(4400);
        for (String domain : List.of("a", "b", "c", "d", "z")) {
            assertThat(federation.getBroker(domain).getLocalView().getCounts().getDecisionCount())
                    .isZero();
        }
    }

    @Test
    void namesTheInvalidFieldAndRecordsNothing() {
        assertThat(getFailure("r", createRequest(0)).field()).isEqualTo("mbps");
        assertThat(getFailure("r", createRequest(1).setDestination("nowhere")).field())
                .isEqualTo("destination");
        assertThat(getFailure("r", createRequest(1).setStartS(START_S - 901)).field())
                .isEqualTo("start");
        assertThat(getFailure("r", createRequest(1).setStartS(START_S + 732L * 86_400))
                        .field())
                .isEqualTo("start");
        assertThat(getFailure("r", createRequest(1).setPath(Path.newBuilder().addLinks("a.b")))
                        .field())
                .isEqualTo("path");
        assertThat(getFailure("r", createRequest(1).setSource("site-b")).kind()).isEqualTo(Reply.Kind.NOT_ORIGIN);
        assertThat(getFailure("-r", createRequest(1)).field()).isEqualTo("request_id");
        assertThat(reserve("r", createRequest(1).setStartS(START_S - 900)).getPhase())
                .isEqualTo(Phase.CONFIRMED);
    }

    @Test
    void restoresTheCalendarsFromTheStore() {
        reserve("r", createRequest(4000));
        Broker transit = federation.getBroker("b");
        transit.onLeadershipLost();
        transit.restore();
        assertThat(transit.getLocalView().listLinks()).contains(new DomainView.LinkLoad("b.z", 10_000, 4000, 4000));
    }

    @Test
    void discardsUncommittedRecordsWithLeadership() {
        reserve("first", createRequest(1000));
        Broker origin = federation.getBroker("a");
        List<DomainView.LinkLoad> expectedLinks = origin.getLocalView().listLinks();
        StateHeader expectedCounts = origin.getLocalView().getCounts();
        List<Reply<Reservation>> replies = new ArrayList<>();
        origin.reserve(
                "jelvane",
                "second",
                createRequest(1000).setDestination("other-a").build(),
                replies::add);
        assertThat(origin.getLocalView().listLinks()).isNotEqualTo(expectedLinks);
        origin.onLeadershipLost();
        assertThat(origin.getLocalView().listLinks()).isEqualTo(expectedLinks);
        assertThat(origin.getLocalView().getCounts()).isEqualTo(expectedCounts);
        assertThat(replies).singleElement().asString().contains("NOT_LEADER");
    }

    private static ReservationRequest.Builder createRequest(long mbps) {
        return ReservationRequest.newBuilder()
                .setSource("site-a")
                .setDestination("site-z")
                .setMbps(mbps)
                .setStartS(START_S)
                .setDurationS(3600);
    }

    private Reply<Reservation> callReserve(String requestId, ReservationRequest.Builder request) {
        return federation.call(
                callback -> federation.getBroker("a").reserve("jelvane", requestId, request.build(), callback));
    }

    private Reservation reserve(String requestId, ReservationRequest.Builder request) {
        return getValue(callReserve(requestId, request));
    }

    private Reply.Failure<Reservation> getFailure(String requestId, ReservationRequest.Builder request) {
        return (Reply.Failure<Reservation>) callReserve(requestId, request);
    }

    private Reply<DomainConfig> setCapacity(String domainId, String linkId, long capacityMbps) {
        return changeConfig(
                domainId,
                ConfigChange.newBuilder()
                        .setSetCapacity(LinkCapacity.newBuilder().setId(linkId).setCapacityMbps(capacityMbps)));
    }

    private Reply<DomainConfig> changeConfig(String domainId, ConfigChange.Builder change) {
        return federation.call(
                callback -> federation.getBroker(domainId).changeConfig("operator", change.build(), callback));
    }

    private static Reservation getValue(Reply<Reservation> reply) {
        assertThat(reply).isInstanceOf(Reply.Success.class);
        return ((Reply.Success<Reservation>) reply).value();
    }
}
