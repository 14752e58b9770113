package io.bwbroker.simulation.federation;

import static com.google.common.base.Verify.verify;

import com.google.errorprone.annotations.FormatMethod;
import io.bwbroker.core.api.BrokerOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Production brokers of several domains on one thread, in virtual time. */
public final class Federation {
    private static final boolean TRACING = Boolean.getBoolean("simulation.trace");

    private final FederationSpec spec;
    private final BrokerOptions brokerOptions;
    private final boolean scripted;
    private final Scheduler scheduler;
    private final SignalNetwork network;
    private final FaultLog faults;
    private final Map<String, SimulatedDomain> domains = new LinkedHashMap<>();
    private Conditions conditions;
    private Observer observer = Observer.NONE;
    private List<Runnable> deferredChecks;
    private int bootCount;

    /**
     * @param scripted whether a test directs the run: sessions then change at once, signals reach the newest leader,
     *     and a deposed leader is never told
     */
    public Federation(long seed, FederationSpec spec, BrokerOptions brokerOptions, boolean scripted) {
        this.spec = spec;
        this.brokerOptions = brokerOptions;
        this.scripted = scripted;
        this.scheduler = new Scheduler(seed);
        this.faults = new FaultLog(scheduler);
        this.network = new SignalNetwork(this);
    }

    /**
     * Runs until every domain has a leader and sessions.
     *
     * @param impersonatedDomainIds domains that get no broker, because the test sends their signals
     */
    public void start(
            Conditions initialConditions,
            Observer newObserver,
            Function<SimulatedDomain, ReplicationGroup> groupFactory,
            Set<String> impersonatedDomainIds) {
        conditions = initialConditions;
        observer = newObserver;
        spec.createConfigs().forEach((id, config) -> {
            if (!impersonatedDomainIds.contains(id)) {
                domains.put(id, new SimulatedDomain(this, id, config, groupFactory));
            }
        });
        domains.values().forEach(domain -> domain.getGroup().start());
        verify(scheduler.runUntil(this::hasAllLeaders, 30_000), "a domain has elected no leader");
        scheduler.runForMs(1_000);
    }

    /** Gives every machine a new boot ID. All nodes must be down. */
    public void rebootMachines() {
        bootCount++;
    }

    int getBootCount() {
        return bootCount;
    }

    public boolean hasAllLeaders() {
        return domains.values().stream()
                .noneMatch(domain -> domain.listLeaders().isEmpty());
    }

    /** Ends every fault. Signals that are already delayed may still arrive late. */
    public void heal() {
        trace("all faults end");
        conditions = conditions.withoutSignalFaults();
        network.heal();
        domains.values().forEach(SimulatedDomain::heal);
    }

    /**
     * Runs {@code check} now or, during {@code applyEntry}, when the observer has seen the entry's writes. A broker may
     * send and reply from inside {@code applyEntry}.
     */
    public void runCheck(Runnable check) {
        if (deferredChecks == null) {
            check.run();
        } else {
            deferredChecks.add(check);
        }
    }

    void deferChecks(Runnable application) {
        List<Runnable> checks = new ArrayList<>();
        deferredChecks = checks;
        application.run();
        deferredChecks = null;
        checks.forEach(Runnable::run);
    }

    /** Prints an event if the system property {@code simulation.trace} is true. */
    @FormatMethod
    public void trace(String format, Object... arguments) {
        if (TRACING) {
            System.out.printf("%10.3f %s%n", scheduler.getTimeUs() / 1000.0, format.formatted(arguments));
        }
    }

    /** Returns null for an impersonated domain. */
    public SimulatedDomain getDomain(String id) {
        return domains.get(id);
    }

    public List<SimulatedDomain> listDomains() {
        return List.copyOf(domains.values());
    }

    public FederationSpec getSpec() {
        return spec;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public FaultLog getFaults() {
        return faults;
    }

    public SignalNetwork getNetwork() {
        return network;
    }

    BrokerOptions getBrokerOptions() {
        return brokerOptions;
    }

    Conditions getConditions() {
        return conditions;
    }

    Observer getObserver() {
        return observer;
    }

    boolean isScripted() {
        return scripted;
    }
}
