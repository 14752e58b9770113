package io.bwbroker.core.signalling;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.HopTimes;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.TraceMessage;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks the domains of an attempt when they sent its signals. Each answers at once and passes the query on, so none keeps any state for it. */
public final class TraceRelay {
    private static final int MIN_FEATURE_LEVEL = 1;

    private final String domainId;
    private final BrokerEnvironment environment;
    private final SignalSender sender;
    private final FeatureLevels featureLevels;
    private Consumer<TraceMessage> answerListener = _ -> {};

    TraceRelay(String domainId, BrokerEnvironment environment, SignalSender sender, FeatureLevels featureLevels) {
        this.domainId = domainId;
        this.environment = environment;
        this.sender = sender;
        this.featureLevels = featureLevels;
    }

    /** {@code listener} receives the answers to this origin's queries. The index of each is within its own {@code domains}, and not 0. */
    public void setAnswerListener(Consumer<TraceMessage> listener) {
        answerListener = listener;
    }

    /** Passes {@code query} on if the attempt has left this domain, which is at {@code index} of its path. Returns this domain's answer. */
    public HopTimes processQuery(TraceMessage query, int index) {
        List<String> domains = query.getDomainsList();
        Map<Signal.Type, Long> timesMs = sender.getSentSignals()
                .findTimesMs(
                        domains.getFirst(),
                        query.getTerm(),
                        query.getSequence(),
                        index == 0 ? "" : domains.get(index - 1));
        long nowMs = environment.getMonotonicMs();
        HopTimes.Builder answer = HopTimes.newBuilder().setIndex(index);
        timesMs.forEach(
                (type, timeMs) -> answer.addSignalsBuilder().setType(type).setAgeMs(nowMs - timeMs));
        if (index + 1 < domains.size()
                && Stream.of(Signal.Type.HOLD, Signal.Type.PROBE, Signal.Type.QUOTE, Signal.Type.COMMIT)
                        .anyMatch(timesMs::containsKey)
                && sender.isConnected(domains.get(index + 1))
                && featureLevels.hasLevel(domains.get(index + 1), MIN_FEATURE_LEVEL)) {
            sendMessage(domains.get(index + 1), query);
            answer.setForwarded(true);
        }
        return answer.build();
    }

    public void onMessage(String neighbourId, TraceMessage message) {
        List<String> domains = message.getDomainsList();
        int index = domains.indexOf(domainId);
        int senderIndex = message.hasAnswer() ? index + 1 : index - 1;
        if (index < 0
                || senderIndex < 0
                || senderIndex != domains.indexOf(neighbourId)
                || domains.size() > Limits.MAX_PATH_DOMAINS
                || !domains.stream().allMatch(Identifiers::isValidName)
                || (message.hasAnswer() && !isValidAnswer(message.getAnswer(), senderIndex, domains.size()))) {
            sender.logRejection(null, "a trace from " + neighbourId + ": it does not match its path");
        } else if (!message.hasAnswer()) {
            sendMessage(
                    neighbourId,
                    message.toBuilder().setAnswer(processQuery(message, index)).build());
        } else if (index == 0) {
            answerListener.accept(message);
        } else if (featureLevels.hasLevel(domains.get(index - 1), MIN_FEATURE_LEVEL)) {
            sendMessage(domains.get(index - 1), message);
        }
    }

    private static boolean isValidAnswer(HopTimes answer, int senderIndex, int domainCount) {
        return answer.getIndex() >= senderIndex
                && answer.getIndex() < domainCount
                && answer.getSignalsCount() <= Signal.Type.values().length;
    }

    private void sendMessage(String neighbourId, TraceMessage message) {
        environment.sendSignal(
                neighbourId, Signal.newBuilder().setTrace(message).build());
    }
}
