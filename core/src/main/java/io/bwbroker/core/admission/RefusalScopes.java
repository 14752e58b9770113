package io.bwbroker.core.admission;

import io.bwbroker.proto.Refusal;
import java.util.Set;

/** Determines which other routes a refusal applies to. */
public final class RefusalScopes {
    public static final int MAX_OTHER_FULL_LINKS = 256;

    private RefusalScopes() {}

    /** Returns the scope of {@code refusal}. It is never unspecified: an unknown scope covers only the refused route. */
    public static Refusal.Scope getScope(Refusal refusal) {
        return switch (refusal.getScope()) {
            case SCOPE_UNSPECIFIED, UNRECOGNIZED ->
                refusal.getReason() != Refusal.Reason.POLICY
                                || AdmissionControl.PATH_INDEPENDENT_RULES.contains(refusal.getRule())
                        ? Refusal.Scope.DOMAIN
                        : Refusal.Scope.ALL_LINKS;
            default -> refusal.getScope();
        };
    }

    /** Returns the scope of a refusal by a CEL rule that references {@code variables}. */
    static Refusal.Scope fromVariables(Set<String> variables) {
        if (variables.contains("links")) {
            return Refusal.Scope.ALL_LINKS;
        }
        if (variables.contains("domains")) {
            return Refusal.Scope.ALL_DOMAINS;
        }
        if (variables.contains("upstream")) {
            return variables.contains("downstream") ? Refusal.Scope.UPSTREAM_AND_DOWNSTREAM : Refusal.Scope.UPSTREAM;
        }
        return variables.contains("downstream") ? Refusal.Scope.DOWNSTREAM : Refusal.Scope.DOMAIN;
    }
}
