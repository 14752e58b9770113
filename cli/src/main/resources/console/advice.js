import { formatMoney, formatTime } from "./format.js";

/**
 * Returns the first impaired reservation of `feed` with its outages that have not ended, earliest first.
 * @param {Feed | undefined} feed
 */
export function findImpairment(feed) {
  const impairments = (feed?.reservations ?? []).map((reservation) => {
    const outages = reservation.disruptions
      .filter(({ type, end }) => type === "outage" && Date.parse(end ?? "") > Date.now())
      .sort((first, second) => first.start.localeCompare(second.start));
    const accessOutage = outages.find(({ link }) => link === reservation.source || link === reservation.destination);
    return { reservation, outages, accessOutage };
  });
  return impairments.find(({ reservation, outages }) => reservation.state === "impaired" && outages.length > 0);
}

/**
 * @param {NonNullable<ReturnType<typeof findImpairment>>} impairment
 * @param {RerouteOffer | undefined} offer undefined until it is known
 * @param {string} currency
 */
function describeRemedy({ reservation, accessOutage }, offer, currency) {
  if (accessOutage) {
    return `The access link of ${accessOutage.link} is out until ${formatTime(accessOutage.end ?? "")}, and no path avoids it. Choose another site or time with Change.`;
  }
  if (!offer) {
    return "Looking for another path…";
  }
  return offer.total_micros === undefined
    ? "No other path is available at any price. The origin keeps trying; a lower bandwidth or another site may fit."
    : `The cheapest other path costs ${formatMoney(offer.total_micros, currency)}, against ${formatMoney(reservation.total_micros, currency)} booked. To allow it, choose Change and set the reroute allowance to ${offer.min_percent}% or more.`;
}

/**
 * Names the risk groups that a backup of `feed` shares with its primary of the same time, if there are any.
 * @param {Feed | undefined} feed
 * @param {Directory} directory
 */
export function describeSharedRisk(feed, { links }) {
  /** @type {(part: Reservation) => string[]} */
  const listGroups = ({ path }) => links.filter(({ id }) => path.includes(id)).flatMap((link) => link.risk_groups);
  const parts = feed?.reservations ?? [];
  const shared = parts
    .filter(({ role }) => role === "backup")
    .flatMap((backup) =>
      parts
        .filter(({ role, start, end }) => role === "primary" && start < backup.end && backup.start < end)
        .flatMap(listGroups)
        .filter((group) => listGroups(backup).includes(group)),
    );
  return shared.length > 0 ? `The primary and the backup share ${[...new Set(shared)].join(", ")}.` : undefined;
}

/**
 * Returns what is wrong with an impaired or unprotected feed, and what helps.
 * @param {FeedDetails} details
 * @param {RerouteOffer | undefined} offer
 * @param {string} currency
 */
export function describeHealth({ summary, feed }, offer, currency) {
  if (summary.status !== "impaired" && summary.status !== "unprotected") {
    return undefined;
  }
  const missing = summary.status === "impaired" ? "no working path" : "no working backup on a diverse path";
  const impairment = findImpairment(feed);
  // The origin reroutes only around an outage.
  if (!impairment) {
    return `For some or all of its time, this feed has ${missing}. To buy what is missing, choose Change, and then Book without an edit.`;
  }
  const startMs = Math.max(Date.parse(impairment.outages[0].start), Date.parse(impairment.reservation.start));
  const problem =
    startMs > Date.now() ? `From ${formatTime(startMs)}, this feed will have ${missing}.` : `This feed has ${missing}.`;
  return `${problem} ${describeRemedy(impairment, offer, currency)}`;
}
