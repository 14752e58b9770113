# One transit domain of three nodes, which owns every link, between six origins and three destinations of one node each.
[range(6) | "o\(.)"] as $origins | [range(3) | "d\(.)"] as $destinations | 1000000000 as $mbps | {
  customers: [{id: "jelvane"}],
  domains: [(["transit"] + $origins + $destinations)[] | {id: ., nodes: (if . == "transit" then 3 else 1 end),
    pricing: {setup_fee_micros: 2000000, micros_per_gbps_hour: 900000},
    refund_tiers: [{min_notice_s: 86400, refund_percent: 100}, {min_notice_s: 0, refund_percent: 50}]}],
  links: [($origins + $destinations)[] | {id: "link-\(.)", a: "transit", b: ., owner: "transit", capacity_mbps: $mbps}],
  sites: [($origins[] | {id: "stadium-\(.)", domain: .}), ($destinations[] | {id: "studio-\(.)", domain: .})
    | .capacity_mbps = $mbps]}
