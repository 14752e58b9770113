// The JSON that ConsoleApi returns, and what the page's modules share.

/** An integer in decimal digits. A number is not exact beyond 2^53. */
type Micros = string;

interface Link {
  id: string;
  a: string;
  b: string;
  owner: string;
  one_way: boolean;
  delay_us?: number;
  risk_groups: string[];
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
  excluded_origins: string[];
  operator_domains: string[];
  read_only: boolean;
  /** Has only domains and nodes unless `directory_known`. */
  directory: Directory;
  directory_known: boolean;
  command: string;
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
  /** Absent until the load during each window is known. */
  utilization?: number;
  windows: LinkWindow[];
}
interface Overview {
  nodes_by_domain: Record<string, NodeHealth[]>;
  links: LinkLoad[];
  unknown_load_domains: string[];
  unknown_rate_domains: string[];
  unauthorized_domains: string[];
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
interface Route {
  path: string[];
  delay_us?: number;
  hops: Hop[];
  total_micros?: Micros;
  credit_micros_by_domain?: Record<string, Micros>;
  presumed_domains?: string[];
  refusal?: Refusal;
}
interface Quote extends Route {
  available: boolean;
  alternatives?: Alternatives;
  replaced_credit_micros?: Micros;
  start: string;
  end: string;
  role?: string;
  terms_digest?: string;
  reservations: Quote[];
}
interface Service {
  source: string;
  destination: string;
  mbps: number;
  start: string;
  end: string;
}
interface Reservation extends Service, Route {
  request_id: string;
  outcome: string;
  state?: string;
  role?: string;
  earlier_refusals: Refusal[];
  disruptions: Disruption[];
}
interface FeedKey {
  origin: string;
  feed_id: string;
}
interface Feed extends FeedKey, Service {
  changed_by: string;
  booked_count?: number;
  backup: boolean;
  max_price_micros?: Micros;
  reroute_percent?: number;
  optimize?: "hops" | "price" | "delay";
  max_delay_us?: number;
  max_delay_difference_us?: number;
  exclude_domains?: string[];
  labels: Record<string, string>;
  health: string;
  left_behind: string[];
  reservations: Reservation[];
}
interface FeedSummary extends FeedKey, Service {
  changed_by?: string;
  booked_count?: number;
  status: string;
  releasable: boolean;
  net_micros?: Micros;
  labels: Record<string, string>;
  links: string[];
}
interface FeedDetails {
  summary: FeedSummary;
  feed?: Feed;
  reservation?: Reservation;
}
interface Announcement {
  status: string;
  feed_count: number;
  first: FeedSummary;
}
type OriginsByFreshness = Partial<Record<"LAGGING" | "LOADING" | "STALE" | "UNAUTHORIZED", string[]>>;
interface FeedPage {
  feeds: FeedSummary[];
  page_index: number;
  page_size: number;
  match_count: number;
  announcements: Announcement[];
  origins_by_freshness: OriginsByFreshness;
}
interface LabelSummary {
  feeds: FeedSummary[];
  booked_count: number;
  terminated_feed_ids: string[];
  pending_feed_ids: string[];
  net_micros: Micros;
  origins_by_freshness: OriginsByFreshness;
}
/** The values of a new feed, or a booked feed's `revision`. */
interface FeedOrder {
  origin?: string;
  feed_id: string;
  revision?: object;
}
interface RevisionFields {
  extend_s?: number;
  reroute_percent?: number | null;
  max_price_micros?: Micros | null;
  max_cost_micros?: Micros;
  expected_start?: string;
  expected_end?: string;
  expected_paths?: string[][];
  expected_terms_digests?: (string | undefined)[];
}
interface RerouteOffer {
  total_micros?: Micros;
  min_percent?: number;
}
interface RefundOffer extends FeedKey {
  credit_micros: Micros;
  min_credit_micros: Micros;
}
/** A request for a new feed or backup, or a revision of a feed. The page passes their other fields back unread. */
interface Member {
  origin: string;
  id: string;
  request?: { start?: string; max_cost_micros?: Micros; expected_path?: string[]; expected_terms_digest?: string };
  revision?: RevisionFields;
}
interface QuotedMember extends Member {
  quote: Quote;
  /** Absent if the member is unavailable. It includes `running_micros`. */
  max_cost_micros?: Micros;
  running_micros: Micros;
}
interface GroupResult {
  status: string;
  message?: string;
  refusal?: Refusal;
  cost_micros?: Micros;
}
/** What a purchase buys at one origin. */
interface PurchaseGroup {
  origin: string;
  group_id: string;
  members: Member[];
  unsent?: boolean;
  /** Present once the page has received a final answer. */
  result?: GroupResult;
}
/** In the order in which the groups are sent. */
type Purchase = PurchaseGroup[];
interface StatementTable {
  lines: { group: string; charge_micros: Micros; credit_micros: Micros; net_micros: Micros }[];
  unsettled_count: number;
  omitted_origins: string[];
  excluded_origins: string[];
  csv: string;
}
interface ApiResults {
  session: { token: string };
  context: Context;
  overview: Overview;
  calendar: Calendar;
  search: FeedPage;
  label: LabelSummary;
  get: FeedDetails;
  quote: QuotedMember[];
  book: { refusal?: Refusal; refused_feed_id?: string; refused_request_id?: string; cost_micros: Micros };
  outcome: string;
  history: Reservation[];
  reroute: RerouteOffer;
  refund: RefundOffer[];
  /** A release that is not complete has an `error`. */
  release: { credit_micros: Micros; error?: string }[];
  statement: StatementTable;
}

/** What the map emphasizes. A `route` is drawn as one path. */
interface MapHighlight {
  domains: string[];
  links: string[];
  route?: boolean;
  refusal?: Refusal;
}

/** The content of the details area. `update` runs at once, and after each poll unless its last promise is pending. */
interface Panel {
  elements: Element[];
  update(overview: Overview): unknown;
}

interface App {
  context: Context;
  readonly purchases: import("./purchases.js").Purchases;
  showSummary(): void;
  showReducedLinks(): void;
  showDomain(domainId: string): void;
  showLink(linkId: string): void;
  showFeed(origin: string, feedId: string, notice?: string): void;
  showLabel(label: string, notice?: string): void;
  openChange(feeds: Feed[], label?: string, warning?: string): void;
  openStatement(label?: string): void;
  highlight(highlight?: MapHighlight): void;
  refreshList(): void;
}
