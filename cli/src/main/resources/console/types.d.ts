// The JSON that ConsoleApi returns, and what the page's modules share.

/** An integer in decimal digits. A number is not exact beyond 2^53. */
type Micros = string;

interface Link {
  id: string;
  a: string;
  b: string;
  owner: string;
  one_way: boolean;
}
interface Directory {
  currency: string;
  domains: { id: string; nodes: { id: string; url: string }[] }[];
  links: Link[];
  sites: { id: string; domain: string }[];
}
interface Context {
  customer?: string;
  origins: string[];
  operator_domains: string[];
  read_only: boolean;
  directory: Directory;
}
interface NodeHealth {
  url: string;
  role: string;
  ready: boolean;
}
interface LinkWindow {
  start: string;
  end: string;
  capacity_mbps: number;
  outage: boolean;
}
interface LinkLoad {
  id: string;
  capacity_mbps: number;
  peak_committed_mbps: number;
  peak_total_mbps: number;
  utilization: number;
  windows: LinkWindow[];
}
interface Overview {
  nodes_by_domain: Record<string, NodeHealth[]>;
  links: LinkLoad[];
  unknown_load_domains: string[];
  unknown_rate_domains: string[];
  setups_per_second: number;
  refusals_per_second: number;
  decisions_per_second: number;
  median_ms?: number;
  p99_ms?: number;
}
interface CalendarStep {
  time: string;
  committed_mbps: number;
  total_mbps: number;
}
interface Calendar {
  steps: CalendarStep[];
  windows: LinkWindow[];
}
interface Refusal {
  reason: string;
  domain?: string;
  link?: string;
  rule?: string;
  detail?: string;
}
interface Hop {
  domain: string;
  decision: string;
  charge_micros?: Micros;
  carried_micros?: Micros;
  refund_tiers?: { min_notice_s: number; refund_percent: number }[];
}
interface Alternatives {
  max_mbps: number;
  earlier_start?: string;
  later_start?: string;
}
interface Disruption {
  type: string;
  domain: string;
  link?: string;
  reason?: string;
  start: string;
  end?: string;
}
interface Relations {
  replaces?: string;
  diverse_from?: string;
}
interface Route {
  path: string[];
  hops: Hop[];
  total_micros?: Micros;
  credit_micros_by_domain?: Record<string, Micros>;
  refusal?: Refusal;
}
interface Quote extends Route {
  available: boolean;
  alternatives?: Alternatives;
  replaced_credit_micros?: Micros;
  start: string;
}
interface Feed {
  request_id: string;
  source: string;
  destination: string;
  mbps: number;
  start: string;
  end: string;
}
interface Reservation extends Feed, Route, Relations {
  reservation_id: string;
  outcome: string;
  state?: string;
  credit_micros?: Micros;
  earlier_refusals: Refusal[];
  released_at?: string;
  extends?: string;
  replaced_by?: string;
  left_behind: string[];
  labels: Record<string, string>;
  disruptions: Disruption[];
  extensions?: string[];
  backups?: string[];
}
interface ReservationSummary extends Feed {
  origin: string;
  status: string;
  total_micros?: Micros;
  labels: Record<string, string>;
}
interface ReservationPage {
  reservations: ReservationSummary[];
  page_index: number;
  page_size: number;
  match_count: number;
  total_count: number;
  loading_origin_count: number;
  failed_origins: string[];
  lagging: boolean;
}
interface BookedFeed {
  reservation: Reservation;
  extensions: Reservation[];
  backups: BookedFeed[];
}
interface LabelSummary {
  booked: Reservation[];
  feeds: BookedFeed[];
  other_count: number;
  net_micros: Micros;
}
type GroupKind = "feeds" | "extensions";
interface GroupMember {
  origin: string;
  request_id: string;
  /** The page passes its other fields back unread. */
  request: { max_price_micros?: Micros; protectable?: boolean };
  quote: Quote;
}
interface StatementTable {
  lines: { group: string; charge_micros: Micros; credit_micros: Micros; net_micros: Micros }[];
  unsettled_count: number;
  csv: string;
}
interface ApiResults {
  session: { token: string };
  context: Context;
  overview: Overview;
  calendar: Calendar;
  search: ReservationPage;
  get: Reservation;
  quote: Quote[];
  book: Reservation[];
  extend: Reservation;
  extension_quote: Quote;
  refund: { credit_micros: Micros };
  extension_id: string;
  release: Reservation;
  label: LabelSummary;
  feeds_plan: GroupMember[];
  extensions_plan: GroupMember[];
  book_group: Reservation[];
  release_quote: { references: object[]; refunds: { credit_micros: Micros }[] };
  release_all: { released: Reservation[]; remaining_ids: string[]; errors: string[] };
  statement: StatementTable;
}

/** What the user entered for a booking or an extension, or a group with the request ID of its first member. */
interface PurchaseParameters extends Relations {
  request_id: string;
  duration_s?: number;
  source?: string;
  destination?: string;
  mbps?: number;
  start?: string;
  backup?: boolean;
  labels?: Record<string, string>;
  max_price_micros?: Micros;
  extends?: string;
  label?: string;
  kind?: GroupKind;
  members?: object[];
}
interface Purchase {
  operation: "book" | "extend" | "book_group";
  origin: string;
  parameters: PurchaseParameters;
  limits: object;
  sentAtMs: number;
}

/** What the map emphasizes. A `route` is drawn as one path. */
interface MapHighlight {
  domains: string[];
  links: string[];
  route?: boolean;
  refusal?: Refusal;
}

/** The content of the details area. `update` runs at once, and after each poll while the panel is shown. */
interface Panel {
  elements: Element[];
  update(overview: Overview): void;
}

interface App {
  context: Context;
  readonly purchases: import("./purchases.js").OpenPurchases;
  showSummary(): void;
  showDomain(domainId: string): void;
  showLink(linkId: string): void;
  showReservation(origin: string, requestId: string, notice?: string): void;
  showLabel(label: string, notice?: string): void;
  openMatch(label: string, feeds: BookedFeed[]): void;
  openStatement(label?: string): void;
  openBooking(relation: keyof Relations, reservation: Reservation): void;
  highlight(highlight?: MapHighlight): void;
  refreshList(): void;
}
