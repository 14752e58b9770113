package io.bwbroker.cli.carrier;

import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.Terms;

/** The admission rule with which a restore of state format version 1 has suspended a domain. {@code carrier resume} removes it. */
final class AdmissionSuspension {
    private static final AdmissionRule RULE = AdmissionRule.newBuilder()
            .setName("suspended-after-restore")
            .setExpression("false")
            .build();

    private AdmissionSuspension() {}

    static boolean isSuspended(Terms terms) {
        return terms.getAdmission().getRulesList().contains(RULE);
    }

    static Terms addTo(Terms terms) {
        Terms.Builder result = removeFrom(terms).toBuilder();
        result.getAdmissionBuilder().addRules(RULE);
        return result.build();
    }

    static Terms removeFrom(Terms terms) {
        Terms.Builder result = terms.toBuilder();
        result.getAdmissionBuilder()
                .clearRules()
                .addAllRules(terms.getAdmission().getRulesList().stream()
                        .filter(rule -> !rule.equals(RULE))
                        .toList());
        return result.build();
    }
}
