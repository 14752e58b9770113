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
      - alert: BwbrokerNodeIsolated
        # Between its failed elections, an isolated node briefly follows its last leader again.
        expr: avg_over_time(bwbroker_has_leader[5m]) < 0.6 and on (domain) bwbroker_is_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} cannot reach the leader of its domain."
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
      - alert: BwbrokerNoWitnessQuorum
        expr: max by (domain) (bwbroker_witness_quorum) == 0 and on (domain) bwbroker_neighbour_connected
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Domain {{ $labels.domain }} answers without its witnesses, so a loss of its disks would lose answers."
      - alert: BwbrokerWitnessNotCurrent
        expr: max by (domain, witness) (bwbroker_witness_current) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The witness {{ $labels.witness }} of {{ $labels.domain }} has not been current for 5 minutes."
      - alert: BwbrokerBackupOld
        expr: time() - max by (domain) (bwbroker_last_backup_timestamp_seconds) > 26 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Domain {{ $labels.domain }} has recorded no backup for 26 hours."
      - alert: BwbrokerBackupLeavingWindow
        expr: >-
          2 * max by (domain) (bwbroker_last_backup_timestamp_seconds)
          < time() + max by (domain) (bwbroker_witness_window_start_timestamp_seconds > 0)
        labels: {severity: critical}
        annotations:
          summary: "The last backup of {{ $labels.domain }} is older than half of a witness's window. Take a new one."
      - alert: BwbrokerLiveReservationsNearLimit
        expr: bwbroker_live_reservations > 0.8 * bwbroker_max_live_reservations
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} is above 80% of its limit on live reservations; give it more heap."
      - alert: BwbrokerDiskFilling
        expr: bwbroker_disk_free_bytes < 2 * bwbroker_disk_reserve_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has less free disk space than twice its reserve."
      - alert: BwbrokerDiskShedding
        expr: max by (domain) (bwbroker_disk_shedding and bwbroker_is_leader == 1) == 1
        labels: {severity: critical}
        annotations:
          summary: "Domain {{ $labels.domain }} sheds new requests, because its disks are nearly full."
      - alert: BwbrokerLinkNearlyFull
        expr: >-
          max by (domain, link) (
          bwbroker_link_peak_load_mbps / (bwbroker_link_capacity_mbps > 0) and ignoring (link) bwbroker_is_leader == 1
          ) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.domain }} is booked to {{ $value | humanizePercentage }} at its peak."
      - alert: BwbrokerLinkDown
        expr: max by (domain, link) (bwbroker_link_down and ignoring (link) bwbroker_is_leader == 1) == 1
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.domain }} has an outage."
      - alert: BwbrokerActiveFeedsImpaired
        expr: max by (domain) (bwbroker_impaired_feeds{state="active"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Domain {{ $labels.domain }} has {{ $value }} impaired feeds that have begun."
      - alert: BwbrokerScheduledFeedsImpaired
        expr: max by (domain) (bwbroker_impaired_feeds{state="scheduled"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Domain {{ $labels.domain }} has {{ $value }} impaired feeds that have yet to begin."
      - alert: BwbrokerCertificateExpiring
        expr: bwbroker_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."
