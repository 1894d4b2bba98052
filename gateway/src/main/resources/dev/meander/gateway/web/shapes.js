// Draws the outlines of a layer's shapes: those whose points are in view, and those that contain the middle of the view.

import {call, element, nearestCopy} from './view.js';

const STYLE = {weight: 1.5, color: '#ffe9a8', fillOpacity: 0.12, className: 'item shape'};
/** A watch does not say which items are shapes. So many are read to find out whether the layer has any. */
const SAMPLED = 20;
const PER_REQUEST = 50;
const MAX_KEPT = 4000;

export class Outlines {
  /** By id: a version, and its geometry if it has one. They outlast a move of the view. */
  #known = new Map();
  #drawn = new Map();
  /** By id: the version of each item in view. */
  #inView = new Map();
  #around = new Set();
  #hasShapes = false;
  #group = L.layerGroup();

  constructor(map, layer) {
    this.map = map;
    this.layer = layer;
    this.#group.addTo(map);
  }

  remove() {
    this.#group.remove();
  }

  /** For a new watch, or a view that has too many items for one. */
  clear() {
    this.#inView.clear();
    this.#around.clear();
    this.#drawn.clear();
    this.#group.clearLayers();
    if (this.#known.size > MAX_KEPT) this.#known.clear();
  }

  see({id, version}) {
    this.#inView.set(id, version);
  }

  forget({id}) {
    this.#inView.delete(id);
    this.#around.delete(id);
    this.#draw();
  }

  /** Reads the outlines that it lacks, and draws all. */
  async refresh(signal) {
    const {lat, lng} = this.map.getCenter().wrap();
    const query = new URLSearchParams({layer: this.layer, lat, lon: lng, values: false, versions: true});
    const around = (await (await call(`v1/containing?${query}`, signal)).json()).items;
    this.#around = new Set(around.map(shape => shape.id));
    this.#hasShapes ||= around.length > 0;
    const wanted = new Map([...this.#inView, ...around.map(shape => [shape.id, shape.version])]);
    const lacking = [...wanted].filter(([id, version]) => this.#known.get(id)?.version !== version).map(([id]) => id);
    while (lacking.length > 0 && (this.#hasShapes || this.#known.size < SAMPLED)) {
      const ids = lacking.splice(0, this.#hasShapes ? PER_REQUEST : SAMPLED);
      const reads = ids.map(id => ({op: 'get', layer: this.layer, id, preview: true}));
      for (const {id, version, geometry} of (await (await call('v1/reads', signal, {reads})).json()).results) {
        if (id !== undefined) this.#known.set(id, {version, geometry});
        this.#hasShapes ||= geometry !== undefined;
      }
    }
    this.#draw();
  }

  #draw() {
    const isShown = id => this.#inView.has(id) || this.#around.has(id);
    this.#drawn.forEach(({path, of}, id) => {
      if (isShown(id) && of === this.#known.get(id)) return;
      this.#group.removeLayer(path);
      this.#drawn.delete(id);
    });
    this.#known.forEach((of, id) => {
      if (!of.geometry || !isShown(id) || this.#drawn.has(id)) return;
      const {type, coordinates} = of.geometry;
      const parts = (type === 'Polygon' ? [coordinates] : coordinates).map(rings => rings.map(ring => this.#unbroken(ring)));
      const path = L.polygon(parts, STYLE).bindTooltip(element('span', '', id), {sticky: true});
      this.#group.addLayer(path);
      path.bringToBack();
      this.#drawn.set(id, {path, of});
    });
  }

  /** An edge that jumps the antimeridian goes the short way, unless its ring was cut to a flat map. */
  #unbroken(ring) {
    const shift = nearestCopy(ring[0][0], this.map.getCenter().lng) - ring[0][0];
    if (ring.some(([lon]) => Math.abs(lon) === 180)) return ring.map(([lon, lat]) => [lat, lon + shift]);
    let last = ring[0][0] + shift;
    return ring.map(([lon, lat]) => [lat, last = nearestCopy(lon, last)]);
  }
}
