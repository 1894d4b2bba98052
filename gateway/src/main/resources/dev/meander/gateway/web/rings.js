// Lays the rings of a geometry on the flat map, as the servers read them: see FlatMap.java.

import {COPIES, nearestCopy} from './view.js';

/** Lines between such points stay within a few metres of a great circle. */
const POINTS_PER_DEGREE = 10;
const MAX_ADDED_POINTS = 50000;
/** A part of so many degrees may be in view at both its ends, so its copies are drawn too. */
const WIDE = 90;
const RADIAN = 180 / Math.PI;

/** The rings of a GeoJSON geometry as [lat, lon], around this longitude. It has the ground that is in an odd number of them. */
export function ringsOf({type, coordinates}, near) {
  return (type === 'Polygon' ? [coordinates] : coordinates).flatMap(part => {
    const rings = part.map(flattened), [west, east] = extent(rings[0]);
    const middle = nearestCopy((west + east) / 2, near);
    return rings.flatMap(ring => {
      const [from, to] = extent(ring), shift = nearestCopy((from + to) / 2, middle) - (from + to) / 2;
      return (east - west > WIDE ? COPIES : [0]).map(copy => ring.map(([lon, lat]) => [lat, lon + shift + copy]));
    });
  });
}

const extent = ring => ring.reduce(([west, east], [lon]) => [Math.min(west, lon), Math.max(east, lon)], [Infinity, -Infinity]);

/** Its longitudes run on past the antimeridian. */
function flattened(ring) {
  const edges = ring.map((from, at) => edgeOf(from, ring[(at + 1) % ring.length])).filter(edge => edge.degrees > 0);
  const followsMap = wasCutToMap(edges);
  const perDegree = Math.min(POINTS_PER_DEGREE, MAX_ADDED_POINTS / edges.reduce((sum, edge) => sum + edge.degrees, 0));
  const points = [edges[0].from];
  let northness = 0;
  for (const edge of edges) {
    const pieces = Math.ceil(edge.degrees * perDegree);
    const along = edge.atPole ? viaPole(edge) : steps(pieces, followsMap && edge.isLine ? onMap(edge) : onGlobe(edge));
    for (const [given, lat] of along) {
      const last = points.at(-1)[0], lon = nearestCopy(given, last);
      northness += (lon - last) * Math.sin(lat / RADIAN);
      points.push([lon, lat]);
    }
  }
  // One that has gone round the globe stands for its smaller side.
  const first = points[0][0], last = points.at(-1)[0], pole = northness * (last - first) > 0 ? 90 : -90;
  return Math.abs(last - first) > 180 ? [...points, [last, pole], [first, pole]] : points;
}

function edgeOf(from, to) {
  const east = to[0] - from[0], north = to[1] - from[1], atPole = Math.abs(from[1]) === 90 || Math.abs(to[1]) === 90;
  return {from, to, east, north, atPole, degrees: Math.hypot(east, north), isLine: !atPole && Math.abs(east) >= 180};
}

/** Whether its edges of half a turn or more mean their lines on the map, and not great circles. */
function wasCutToMap(edges) {
  const lines = edges.filter(edge => edge.isLine);
  const isBorder = ({from, east, north}) => Math.abs(east) === 360 || east === 0 && Math.abs(from[0]) === 180 ||
    north === 0 && Math.abs(from[1]) === 90 && lines.every(line => Math.abs(line.east) === 180);
  const meetsAnother = line => edges.some(other => cross(line, other));
  return lines.length > 0 && edges.some(isBorder) && !lines.some(meetsAnother);
}

function cross(one, other) {
  const side = ({from, east, north}, [lon, lat]) => Math.sign(east * (lat - from[1]) - north * (lon - from[0]));
  return side(one, other.from) * side(one, other.to) < 0 && side(other, one.from) * side(other, one.to) < 0;
}

const steps = (pieces, pointAt) => Array.from({length: pieces}, (_, at) => pointAt((at + 1) / pieces));

const onMap = ({from, east, north}) => share => [from[0] + share * east, from[1] + share * north];

/** Along the meridian of its other end, and along the map's top or bottom. */
function viaPole({from, to, east}) {
  const pole = Math.abs(from[1]) === 90 ? from[1] : to[1];
  return [[from[0], pole], ...steps(4, share => [from[0] + share * east, pole]), to];
}

function onGlobe({from, to}) {
  const [one, other] = [from, to].map(([lon, lat]) =>
    [Math.cos(lat / RADIAN) * Math.cos(lon / RADIAN), Math.cos(lat / RADIAN) * Math.sin(lon / RADIAN), Math.sin(lat / RADIAN)]);
  const angle = 2 * Math.asin(Math.min(1, Math.hypot(...one.map((value, axis) => value - other[axis])) / 2));
  return share => {
    if (share === 1 || angle === 0) return to;
    const [x, y, z] = one.map((value, axis) => value * Math.sin((1 - share) * angle) + other[axis] * Math.sin(share * angle));
    return [Math.atan2(y, x) * RADIAN, Math.atan2(z, Math.hypot(x, y)) * RADIAN];
  };
}
