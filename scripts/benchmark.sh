# shellcheck shell=bash
# Sourced by the benchmarks of load. It changes to a temporary directory, whose federation it stops and deletes on exit.
# They need curl and jq. BASE_PORT selects the federation's ports, and LAUNCHER the bwbroker that runs the nodes.

scripts=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
generator=$scripts/../bwbroker
launcher=$(readlink -f "${LAUNCHER:-$generator}")
cd "$(mktemp -d)" || exit
trap '"$launcher" cluster down --dir federation >/dev/null; rm -rf "$PWD"' EXIT

# Argument: small, medium or jelvane. Writes that preset to topology.json, with the further customer `second`.
write_topology() {
  local -A domain_counts=([small]=6 [medium]=12 [jelvane]=60)
  "$launcher" topology generate --domains "${domain_counts[$1]:?is not small, medium or jelvane}" |
    jq '.customers += [{id: "second"}]' >topology.json
}

# Runs the nodes on the processors in NODE_CPUS, a list as for taskset, if that is set.
run_on_node_cpus() {
  if [[ -n ${NODE_CPUS:-} ]]; then taskset -c "$NODE_CPUS" "$@"; else "$@"; fi
}

# Arguments: further options of `cluster up`.
# shellcheck disable=SC2120
start_federation() {
  run_on_node_cpus "$launcher" cluster up --dir federation --topology topology.json --base-port "${BASE_PORT:-10000}" "$@" >/dev/null
}

# Arguments: a domain, and a jq filter of its entry in the manifest.
query_domain() { jq -r --arg id "$1" ".domains[] | select(.id == \$id) | $2" federation/cluster.json; }

# Arguments: a domain, the index of its node, and a path.
call_node() { curl -fsS --cacert "$(query_domain "$1" .ca_file)" "$(query_domain "$1" ".nodes[$2].url")$3"; }

# Arguments: the domain, == for its leader or != for a follower, and a jq filter of that node.
query_node() { query_domain "$1" "first(.nodes[] | select(.id $2 $(call_node "$1" 0 /v1/status | jq .leader))) | $3"; }

# Prints the three domains with the most charges.
list_busiest_domains() {
  local domain
  for domain in $(jq -r '.domains[].id' federation/cluster.json); do
    call_node "$domain" 0 /metrics | awk -v domain="$domain" '$1 == "bwbroker_charges_total" { print $2, domain }'
  done | sort -rg | sed -n '1,3s/.* //p'
}

# Arguments: domains.
list_leader_pids() {
  local domain
  for domain in "$@"; do echo "$(<"$(query_node "$domain" == .pid_file)")"; done
}

# Argument: a domain. Restarts its nodes as `bwbroker node`, each once the previous one is ready.
restart_domain() {
  local index pid
  for index in $(query_domain "$1" '.nodes | keys[]'); do
    pid=$(<"$(query_domain "$1" ".nodes[$index].pid_file")")
    kill "$pid"
    timeout 30 tail --pid="$pid" -s 0.1 -f /dev/null
    "$launcher" node --config "$(query_domain "$1" ".nodes[$index].command[-1]")" >>restarted.log 2>&1 &
    until [[ $(call_node "$1" "$index" /v1/status 2>/dev/null | jq .ready) == true ]]; do
      kill -0 $!
      sleep 0.1
    done
  done
}

# Arguments: the customer, and options of `bwbroker bench`. Prints its JSON report, which counts the failed calls behind
# exit code 1. The feeds are so small that they fill no link, so every refusal is false.
run_bench() {
  "$generator" bench --dir federation --json --scale 0.001 --customer "$@" 2>"$1.progress" || (($? == 1)) || {
    tail -n 3 "$1.progress" >&2
    return 2
  }
}

# Argument: the process ID of `run_bench jelvane`. Returns 2 s into its burst.
wait_for_burst() {
  until grep -qsE '^burst +2 s' jelvane.progress; do
    kill -0 "$1"
    sleep 0.1
  done
}

# Prints the audit's report without the promises that hold, and fails on a violation.
audit_federation() { "$generator" audit --dir federation | grep -Ev '^  (ok|skipped) '; }

# Arguments: a label, and a file with a report. Prints its first burst, and fails on a refusal, an election or a call without an answer.
# With the third argument `allow-elections` it accepts elections.
check_burst() {
  jq -r --arg name "$1" '.bursts[0] | . as $burst | .load
    | "\($name) rate=\($burst.rate_per_s | round) goodput=\(.goodput_per_s | round) refusals=\(.refusals)"
      + " refusal_rules=\(.refusal_rules) errors=\(.errors)"
      + " elections=\($burst.election_count) http_202=\(.retries.pending) http_429=\(.retries.overloaded)"
      + " http_503=\(.retries.unavailable) resent=\(.retries.resent) cores=\($burst.resources.node_cores * 10 | round / 10)",
      (.kinds | to_entries[] | "  \(.key | ascii_downcase) count=\(.value.call_count) refused=\(.value.refused_count)"
        + (.value.latency | " p50_ms=\(.p50_ms | round) p99_ms=\(.p99_ms | round) max_ms=\(.max_ms | round)"))' "$2"
  jq -e --arg option "${3:-}" '.bursts[0] | (.election_count == 0 or $option == "allow-elections")
    and .load.errors == {} and all(.load.kinds[]; .refused_count == 0)' "$2" >/dev/null
}
