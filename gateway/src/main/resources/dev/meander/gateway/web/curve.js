// Positions on the S2 curve, cut to 24 levels (under a metre) so that one fits a JavaScript number.

const LEVELS = 24;
const SIDE = 2 ** LEVELS;
const CUT_BITS = BigInt(2 * (30 - LEVELS));
const EARTH_M2 = 5.1e14;

// By orientation and quadrant (i, j): the quadrant's place along the curve. By place: how the curve turns inside it.
const PLACE = [0, 1, 3, 2, 0, 3, 1, 2, 2, 3, 1, 0, 2, 1, 3, 0];
const TURN = [1, 0, 0, 3];

/** The position of a key as the API prints it: the cell in hexadecimal, then perhaps a slash and a hash. */
export function positionOfKey(key) {
  return Number(BigInt('0x' + key.split('/')[0]) >> CUT_BITS);
}

/** The position of a point on the unit sphere. */
export function positionOfPoint(x, y, z) {
  const ax = Math.abs(x), ay = Math.abs(y), az = Math.abs(z);
  if (ax > ay && ax > az) return x > 0 ? along(0, y / x, z / x) : along(3, z / x, y / x);
  if (ay > az) return y > 0 ? along(1, -x / y, z / y) : along(4, z / y, -x / y);
  return z > 0 ? along(2, -x / z, -y / z) : along(5, -y / z, -x / z);
}

export function positionOf({lat, lng}) {
  const phi = lat * Math.PI / 180, lambda = lng * Math.PI / 180;
  return positionOfPoint(Math.cos(phi) * Math.cos(lambda), Math.cos(phi) * Math.sin(lambda), Math.sin(phi));
}

/** Roughly how many metres across a stretch of the curve is. */
export function widthOf({from, to}) {
  return Math.sqrt(EARTH_M2 * Math.max(1, to - from) / (6 * SIDE * SIDE));
}

/** The index of the stretch that holds the position, or -1. The stretches are sorted and disjoint. */
export function indexOf(stretches, position) {
  let low = 0, high = stretches.length;
  while (low < high) {
    const middle = (low + high) >> 1;
    if (stretches[middle].to <= position) low = middle + 1;
    else high = middle;
  }
  return low < stretches.length && stretches[low].from <= position ? low : -1;
}

function along(face, u, v) {
  const i = gridLine(u), j = gridLine(v);
  let position = face, orientation = face & 1;
  for (let bit = LEVELS - 1; bit >= 0; bit--) {
    const place = PLACE[orientation << 2 | (i >> bit & 1) << 1 | j >> bit & 1];
    position = position * 4 + place;
    orientation ^= TURN[place];
  }
  return position;
}

function gridLine(u) {
  const s = u >= 0 ? Math.sqrt(1 + 3 * u) / 2 : 1 - Math.sqrt(1 - 3 * u) / 2;
  return Math.min(SIDE - 1, Math.floor(s * SIDE));
}
