/** @typedef {{ x: number, y: number }} Point */

const STRESS_ITERATION_COUNT = 200;
const SEPARATION_ITERATION_COUNT = 120;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

/**
 * Returns the number of links between each pair of domains. Disconnected pairs get one more than the maximum.
 * @param {string[]} ids
 * @param {Link[]} links
 */
function computeDistances(ids, links) {
  const neighbours = ids.map((id) =>
    links.filter((link) => link.a === id || link.b === id).map((link) => ids.indexOf(link.a === id ? link.b : link.a)),
  );
  const distances = ids.map((_, source) => {
    const row = new Map([[source, 0]]);
    for (const [index, distance] of row) {
      for (const neighbour of neighbours[index].filter((candidate) => candidate >= 0 && !row.has(candidate))) {
        row.set(neighbour, distance + 1);
      }
    }
    return row;
  });
  const disconnectedDistance = 1 + Math.max(...distances.map((row) => Math.max(...row.values())));
  return distances.map((row) => ids.map((_, index) => row.get(index) ?? disconnectedDistance));
}

/**
 * Positions the domains so that their distances approximate `distances` (stress majorization), with the longest
 * axis horizontal. The result is deterministic.
 * @param {number[][]} distances
 * @returns {Point[]}
 */
function minimizeStress(distances) {
  const eccentricities = distances.map((row) => Math.max(...row));
  const extreme = distances[eccentricities.indexOf(Math.max(...eccentricities))];
  const points = distances.map((_, index) => ({ x: extreme[index], y: Math.sin(index * GOLDEN_ANGLE) }));
  for (let iteration = 0; iteration < STRESS_ITERATION_COUNT && points.length > 1; iteration++) {
    for (const [index, point] of points.entries()) {
      let [x, y, totalWeight] = [0, 0, 0];
      for (const [otherIndex, other] of points.entries()) {
        const distance = distances[index][otherIndex];
        if (distance > 0) {
          const scale = distance / (Math.hypot(point.x - other.x, point.y - other.y) || 1);
          x += (other.x + scale * (point.x - other.x)) / distance ** 2;
          y += (other.y + scale * (point.y - other.y)) / distance ** 2;
          totalWeight += 1 / distance ** 2;
        }
      }
      Object.assign(point, { x: x / totalWeight, y: y / totalWeight });
    }
  }
  return points;
}

/**
 * Scales one coordinate of `points` to the range from `margin` to `size - margin`.
 * @param {Point[]} points
 * @param {"x" | "y"} axis
 * @param {number} size
 * @param {number} margin
 */
function fitAxis(points, axis, size, margin) {
  const values = points.map((point) => point[axis]);
  const [min, max] = [Math.min(...values), Math.max(...values)];
  for (const point of points) {
    point[axis] = max - min < 1e-6 ? size / 2 : margin + ((point[axis] - min) / (max - min)) * (size - 2 * margin);
  }
}

/**
 * Moves apart each pair of points that is closer than `minDistance`.
 * @param {Point[]} points
 * @param {number} minDistance
 */
function separatePoints(points, minDistance) {
  for (const [index, point] of points.entries()) {
    for (const other of points.slice(index + 1)) {
      const overlap = minDistance - Math.hypot(point.x - other.x, point.y - other.y);
      if (overlap > 0) {
        const angle = Math.atan2(point.y - other.y, point.x - other.x);
        const [dx, dy] = [(Math.cos(angle) * overlap) / 4, (Math.sin(angle) * overlap) / 4];
        Object.assign(point, { x: point.x + dx, y: point.y + dy });
        Object.assign(other, { x: other.x - dx, y: other.y - dy });
      }
    }
  }
}

/**
 * Returns the position of each domain, and a radius for all, in a drawing of `width` by `height` pixels.
 * @param {Directory} directory
 * @param {number} width
 * @param {number} height
 */
export function computeLayout(directory, width, height) {
  const ids = directory.domains.map((domain) => domain.id);
  const spacing = Math.sqrt((width * height) / ids.length);
  const radius = Math.min(30, Math.max(spacing / 5.2, Math.min(14, spacing / 3.4)));
  const points = minimizeStress(computeDistances(ids, directory.links));
  for (let iteration = 0; iteration <= SEPARATION_ITERATION_COUNT; iteration++) {
    if (iteration > 0) {
      separatePoints(points, 0.68 * spacing);
    }
    fitAxis(points, "x", width, 2.2 * radius);
    fitAxis(points, "y", height, 1.6 * radius);
  }
  return { radius, positions: new Map(ids.map((id, index) => [id, points[index]])) };
}
