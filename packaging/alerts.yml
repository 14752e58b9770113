# Prometheus alert rules. They expect the job label "bwbroker" and one "domain" label on each target.
# docs/carrier/operations.md says what to do about each alert.
groups:
  - name: bwbroker
    rules:
      - alert: BwbrokerOldHold
        expr: max by (domain) (bwbroker_oldest_hold_age_seconds and bwbroker_is_leader == 1) > 30
        labels: {severity: warning}
        annotations:
          summary: "Domain {{ $labels.domain }} has a hold that is older than 30 s."
      - alert: BwbrokerNoLeader
        # The second operand keeps the series when no node can be scraped.
        expr: (max by (domain) (bwbroker_is_leader) or 0 * max by (domain) (up{job="bwbroker"})) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Domain {{ $labels.domain }} has no leader."
      - alert: BwbrokerNeighbourUnreachable
        expr: max by (domain, neighbour) (bwbroker_neighbour_connected) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Domain {{ $labels.domain }} has no session with {{ $labels.neighbour }}."
      - alert: BwbrokerNodeDown
        expr: up{job="bwbroker"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer."
      - alert: BwbrokerNodeRecovering
        expr: bwbroker_recovering == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has been recovering for 5 minutes."
      - alert: BwbrokerDomainSuspended
        expr: max by (domain) (bwbroker_domain_suspended and bwbroker_is_leader == 1) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Domain {{ $labels.domain }} admits nothing after a restart, a restore or a rollback."
      - alert: BwbrokerDomainRecoveryIncomplete
        expr: max by (domain) (bwbroker_domain_recovery_incomplete and bwbroker_is_leader == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Domain {{ $labels.domain }} has not finished its recovery from the neighbours."
      - alert: BwbrokerCertificateExpiring
        expr: bwbroker_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."
