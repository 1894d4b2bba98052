// Draws the outlines of a layer's shapes: those whose points are in view, and those that contain the view's middle, a corner or the middle of a side.

import {ringsOf} from './rings.js';
import {call, element} from './view.js';

const STYLE = {weight: 1.5, color: '#ffe9a8', fillOpacity: 0.12, className: 'item shape'};
/** A watch does not say which items are shapes, so each is read. Until one is, only so many that have changed are read again at a time. */
const REREAD = 20;
const PER_REQUEST = 50;
const MAX_KEPT = 4000;

export class Outlines {
  /** By id: a version, and its geometry if it has one, the oldest first. They outlast a move of the view. */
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
    const around = (await Promise.all(this.#probes().map(place => this.#containing(place, signal)))).flat();
    this.#around = new Set(around.map(shape => shape.id));
    this.#hasShapes ||= around.length > 0;
    const wanted = new Map([...this.#inView, ...around.map(shape => [shape.id, shape.version])]);
    const unread = [...wanted.keys()].filter(id => !this.#known.has(id));
    const changed = [...this.#known].filter(([id, {version}]) => wanted.has(id) && wanted.get(id) !== version).map(([id]) => id);
    const lacking = [...unread, ...this.#hasShapes ? changed : changed.slice(0, REREAD)];
    while (lacking.length > 0) {
      const ids = lacking.splice(0, PER_REQUEST);
      const reads = ids.map(id => ({op: 'get', layer: this.layer, id, preview: true}));
      for (const {id, version, geometry} of (await (await call('v1/reads', signal, {reads})).json()).results) {
        this.#known.delete(id);
        if (id !== undefined) this.#known.set(id, {version, geometry});
        this.#hasShapes ||= geometry !== undefined;
      }
    }
    this.#draw();
  }

  #probes() {
    const view = this.map.getBounds(), {lat, lng} = this.map.getCenter();
    return [view.getSouth(), lat, view.getNorth()].flatMap(row => [view.getWest(), lng, view.getEast()].map(lon => L.latLng(row, lon).wrap()));
  }

  async #containing({lat, lng}, signal) {
    const query = new URLSearchParams({layer: this.layer, lat, lon: lng, values: false, versions: true});
    return (await (await call(`v1/containing?${query}`, signal)).json()).items;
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
      const path = L.polygon(ringsOf(of.geometry, this.map.getCenter().lng), STYLE).bindTooltip(element('span', '', id), {sticky: true});
      this.#group.addLayer(path);
      path.bringToBack();
      this.#drawn.set(id, {path, of});
    });
  }
}
