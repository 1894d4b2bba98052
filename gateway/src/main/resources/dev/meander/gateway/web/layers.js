// What is drawn under the markers: the sea, and stretches of the curve.

import {indexOf, positionOfPoint} from './curve.js';
import {COPIES, nearestCopy} from './view.js';

const SIZE = 256;
// One more row and column than the tile shows, to find borders that run along its edge.
const GRID = SIZE + 1;

/**
 * Paints stretches of the curve, each {from, to, fill, edge, stripe?} with colours as [r, g, b, a]. Each pixel looks up its
 * own stretch, so the poles, the antimeridian and the number of stretches need no care.
 */
export const CurveLayer = L.GridLayer.extend({
  initialize(options) {
    L.setOptions(this, {tileSize: SIZE, keepBuffer: 0, updateWhenZooming: false, ...options});
    this.stretches = [];
    this.shown = new Map();
    this.on('tileunload', ({tile}) => this.shown.delete(tile));
  },

  show(stretches) {
    if (JSON.stringify(stretches) === JSON.stringify(this.stretches)) return;
    this.stretches = stretches;
    this.shown.forEach((positions, tile) => paint(tile, positions, stretches));
  },

  /** Whether a tile in view has a part of these stretches, which are in order. */
  showsAny(stretches) {
    return stretches.length > 0 && [...this.shown.values()].some(positions => positions.some(at => indexOf(stretches, at) >= 0));
  },

  createTile(coords) {
    const tile = Object.assign(document.createElement('canvas'), {width: SIZE, height: SIZE});
    this.shown.set(tile, positionsOf(coords));
    paint(tile, this.shown.get(tile), this.stretches);
    return tile;
  },
});

function positionsOf(coords) {
  const at = (x, y) => L.CRS.EPSG3857.pointToLatLng(L.point(coords.x * SIZE + x, coords.y * SIZE + y), coords.z);
  const lambdas = Array.from({length: GRID}, (_, x) => at(x + 0.5, 0).lng * Math.PI / 180);
  const cosines = lambdas.map(Math.cos), sines = lambdas.map(Math.sin);
  const positions = new Float64Array(GRID * GRID);
  for (let y = 0; y < GRID; y++) {
    const phi = at(0, y + 0.5).lat * Math.PI / 180, ring = Math.cos(phi), z = Math.sin(phi);
    for (let x = 0; x < GRID; x++) positions[y * GRID + x] = positionOfPoint(ring * cosines[x], ring * sines[x], z);
  }
  return positions;
}

function paint(tile, positions, stretches) {
  const owners = new Int32Array(positions.length);
  for (let at = 0, owner = -1; at < positions.length; at++) {
    const position = positions[at];
    if (owner < 0 || position < stretches[owner].from || position >= stretches[owner].to) {
      owner = indexOf(stretches, position);
    }
    owners[at] = owner;
  }
  const image = new ImageData(SIZE, SIZE), pixels = image.data;
  for (let y = 0, out = 0; y < SIZE; y++) {
    for (let x = 0, at = y * GRID; x < SIZE; x++, at++, out += 4) {
      const here = owners[at], right = owners[at + 1], below = owners[at + GRID];
      const owner = Math.max(here, right, below);
      if (owner < 0) continue;
      const {fill, edge, stripe} = stretches[owner];
      const colour = here !== right || here !== below ? edge : stripe && (x + y) % 16 < 4 ? stripe : fill;
      for (let channel = 0; channel < 4; channel++) pixels[out + channel] = colour[channel];
    }
  }
  tile.getContext('2d').putImageData(image, 0, 0);
}

/** A shape that covers the world, with a hole for each country of a TopoJSON file. */
export function seaLayer({arcs, transform: {scale, translate}, objects}, options) {
  const lines = arcs.map(arc => {
    let x = 0, y = 0;
    return arc.map(([dx, dy]) => [(y += dy) * scale[1] + translate[1], (x += dx) * scale[0] + translate[0]]);
  });
  const ring = indexes => unwrapped(indexes.flatMap(index => index < 0 ? lines[~index].toReversed() : lines[index]));
  const polygons = objects.countries.geometries
    .filter(country => country.properties.name !== 'Antarctica') // It circles the pole, which the projection lacks.
    .flatMap(country => country.type === 'Polygon' ? [country.arcs] : country.arcs);
  const world = [[-90, -900], [90, -900], [90, 900], [-90, 900]];
  return L.polygon([world, ...inEveryCopy(polygons.flat().map(ring))], options);
}

/** The points at one distance from the centre, on the sphere. Its eastern and western halves never cross a pole. */
export function circleLayer({lat, lng}, radius, options) {
  const RAD = Math.PI / 180, phi = lat * RAD, arc = Math.min(Math.PI, radius / L.CRS.Earth.R);
  const half = Array.from({length: 361}, (_, step) => {
    const north = Math.cos(step * RAD / 2) * Math.sin(arc), y = Math.sin(step * RAD / 2) * Math.sin(arc);
    const x = Math.cos(phi) * Math.cos(arc) - Math.sin(phi) * north, z = Math.sin(phi) * Math.cos(arc) + Math.cos(phi) * north;
    return [Math.atan2(z, Math.hypot(x, y)) / RAD, Math.atan2(y, x) / RAD];
  });
  return L.polyline(inEveryCopy([1, -1].map(side => half.map(([at, east]) => [at, lng + side * east]))), options);
}

function inEveryCopy(lines) {
  return COPIES.flatMap(shift => lines.map(line => line.map(([lat, lon]) => [lat, lon + shift])));
}

/** Lets a ring run past the antimeridian instead of jumping across the map. */
function unwrapped(points) {
  let last = points.some(([, lon]) => lon > 170) ? 170 : points[0][1];
  return points.map(([lat, lon]) => [lat, last = nearestCopy(lon, last)]);
}
