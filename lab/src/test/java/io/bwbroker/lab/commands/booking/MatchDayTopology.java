package io.bwbroker.lab.commands.booking;

/**
 * A federation whose shortest path from stadium to studio, s-a-b-t, leaves no diverse path, although the pair s-a-d-e-t
 * and s-c-f-b-t exists. Every carrier charges 1 per setup and 1 per Gbps and hour, and admits at most 10 Gbps at s.
 */
public final class MatchDayTopology {
    public static final String TEXT = """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: s, nodes: 3, pricing: PRICING, admission: {max_request_mbps: 10000}}
              - {id: a, nodes: 1, pricing: PRICING}
              - {id: b, nodes: 1, pricing: PRICING}
              - {id: c, nodes: 1, pricing: PRICING}
              - {id: d, nodes: 1, pricing: PRICING}
              - {id: e, nodes: 1, pricing: PRICING}
              - {id: f, nodes: 1, pricing: PRICING}
              - {id: t, nodes: 1, pricing: PRICING}
            links:
              - {id: sa, a: s, b: a, owner: s, CAPACITY}
              - {id: ab, a: a, b: b, owner: a, CAPACITY}
              - {id: bt, a: b, b: t, owner: b, CAPACITY}
              - {id: ad, a: a, b: d, owner: a, CAPACITY}
              - {id: de, a: d, b: e, owner: d, CAPACITY}
              - {id: et, a: e, b: t, owner: e, CAPACITY}
              - {id: sc, a: s, b: c, owner: s, CAPACITY}
              - {id: cf, a: c, b: f, owner: c, CAPACITY}
              - {id: fb, a: f, b: b, owner: f, CAPACITY}
            sites:
              - {id: stadium, domain: s, CAPACITY}
              - {id: arena, domain: a, capacity_mbps: 10000}
              - {id: studio, domain: t, CAPACITY}
            """.replace(
                    "PRICING", "{setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}")
            .replace("CAPACITY", "capacity_mbps: 1000000");

    private MatchDayTopology() {}
}
