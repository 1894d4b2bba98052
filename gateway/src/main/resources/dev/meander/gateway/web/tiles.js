// Draws a layer from the gateway's vector tiles.

import {api, call} from './view.js';

/** Twice Leaflet's usual size, so a tile is of one zoom less than the map. */
const TILE_PIXELS = 512;
const EXTENT = 4096;
/** As in a crowded vector tile: 32 by 32 cells. */
const CELL_LEVELS = 5;
export const DOT = {radius: 3, weight: 1, color: '#0b1220', fillColor: '#ffe9a8', fillOpacity: 1};

export const TileLayer = L.GridLayer.extend({
  options: {tileSize: TILE_PIXELS, pane: 'overlayPane', zIndex: 1, className: 'items', keepBuffer: 0, updateWhenIdle: true},

  initialize(layer, onError) {
    Object.assign(this, {layer, onError, shown: new Map()});
    this.on('tileunload tileabort', ({tile}) => this.shown.delete(tile));
  },

  createTile({x, y, z}, done) {
    const canvas = Object.assign(document.createElement('canvas'), {width: TILE_PIXELS, height: TILE_PIXELS});
    // A browser would take the names . and .. out of a path.
    const source = /^\.\.?$/.test(this.layer) ? gridPoints : tilePoints;
    this.shown.set(canvas, {load: () => source(this.layer, z - 1, x, y)});
    this.paint(canvas).catch(this.onError).then(() => done(null, canvas));
    return canvas;
  },

  /** Each tile keeps its picture until the new one has come. */
  refresh() {
    return Promise.all([...this.shown.keys()].map(canvas => this.paint(canvas)));
  },

  paint(canvas) {
    const tile = this.shown.get(canvas);
    return tile.painting ??= tile.load().then(points => draw(canvas, points)).finally(() => tile.painting = null);
  },
});

async function tilePoints(layer, z, x, y) {
  const response = await call(`v1/tiles/${encodeURIComponent(layer)}/${z}/${x}/${y}.mvt`);
  return pointsOf(new Uint8Array(await response.arrayBuffer()));
}

/** A point for each cell of the tile that has items. */
async function gridPoints(layer, z, x, y) {
  const crs = L.CRS.EPSG3857, corner = (x, y) => crs.pointToLatLng(L.point(x, y).multiplyBy(256), z);
  const {lat: north, lng: west} = corner(x, y), {lat: south, lng: east} = corner(x + 1, y + 1);
  const {cells} = await api(`v1/grid?${new URLSearchParams({layer, south, west, north, east, zoom: z + CELL_LEVELS})}`);
  return cells.filter(cell => cell.x >> CELL_LEVELS === x && cell.y >> CELL_LEVELS === y).map(({lat, lon, count}) =>
    ({...crs.latLngToPoint(L.latLng(lat, lon), z).divideBy(256).subtract([x, y]).multiplyBy(EXTENT), count}));
}

function draw(canvas, points) {
  const pen = Object.assign(canvas.getContext('2d'), {fillStyle: DOT.fillColor, strokeStyle: DOT.color});
  pen.clearRect(0, 0, TILE_PIXELS, TILE_PIXELS);
  for (const {x, y, count} of points) {
    const radius = DOT.radius + Math.log10(count) * 1.3;
    // A dot on an edge moves in, since the next tile does not draw its other half.
    const pixel = units => Math.max(radius, Math.min(TILE_PIXELS - radius, units * TILE_PIXELS / EXTENT));
    pen.beginPath();
    pen.arc(pixel(x), pixel(y), radius, 0, 2 * Math.PI);
    pen.fill();
    pen.stroke();
  }
}

/** The numbers are those of the fields in tile.proto. */
function pointsOf(tile) {
  return fields(tile, 3).flatMap(layer => {
    const counted = new TextDecoder().decode(fields(layer, 3)[0]) === 'count', values = fields(layer, 4);
    return fields(layer, 2).map(feature => {
      const [, x, y] = varints(fields(feature, 4)[0]), [, value] = varints(fields(feature, 2)[0]);
      return {x: x / 2, y: y / 2, count: counted ? fields(values[value], 6)[0] / 2 : 1};
    });
  });
}

/** The values of one field of a protocol buffer that has only varints and byte strings. */
function fields(bytes, number) {
  const found = [], input = {bytes, at: 0};
  while (input.at < bytes.length) {
    const tag = varint(input), head = varint(input);
    const value = tag % 8 === 2 ? bytes.subarray(input.at, input.at += head) : head;
    if (tag >> 3 === number) found.push(value);
  }
  return found;
}

function* varints(bytes) {
  for (const input = {bytes, at: 0}; input.at < bytes.length;) yield varint(input);
}

function varint(input) {
  const byte = input.bytes[input.at++];
  return byte >= 128 ? byte - 128 + 128 * varint(input) : byte;
}
