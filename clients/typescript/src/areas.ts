/** Where a search looks, and for what. */
import type { Feature, FeatureCollection, MultiPolygon, Polygon } from "geojson";
import { request, type Params, type Request } from "./requests.js";

export interface Circle {
  lat: number;
  lon: number;
  radiusM: number;
}

export interface Box {
  south: number;
  west: number;
  north: number;
  east: number;
}

export type Outline = Polygon | MultiPolygon;

export type Area = Circle | Box | Outline | Feature<Outline> | FeatureCollection<Outline>;

export interface Match {
  /** By default all layers. */
  layer?: string | string[];
  where?: string | string[];
  filter?: string;
}

/** Without a path it is the area's own kind of search. */
export function requestIn(area: Area, path: string | undefined, params: Params): Request {
  if ("radiusM" in area) {
    const { lat, lon, radiusM } = area;
    return request("GET", path ?? "near", "count", { lat, lon, radius_m: radiusM, ...params });
  }
  if ("south" in area) {
    const { south, west, north, east } = area;
    return request("GET", path ?? "box", "count", { south, west, north, east, ...params });
  }
  if (!("type" in area)) {
    throw new TypeError("an area is {lat, lon, radiusM}, {south, west, north, east} or a GeoJSON polygon");
  }
  return request("POST", path ?? "within", "count", params, area);
}
