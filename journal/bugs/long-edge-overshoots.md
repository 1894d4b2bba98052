# An edge of nearly half the globe took in items beyond its end

## Found by

A model testing the clients, with random polygons.

## How it showed

With an edge from 89.99999° S to 89.99999° N, an item at the pole was found, 1.1 m beyond the vertex.

## Cause

An item counts as on an edge if it is within a micrometre of its plane, and of the ball that has the edge's chord as diameter. For ends that are nearly antipodes, that ball is nearly the globe.

## Fix

The plane counts only between the two ends. Beyond them, the distance is that to the nearer end.

## Cost

Two cross products for an edge that passes near.

## Test

`PolygonTest.anEdgeOfNearlyHalfTheGlobeEndsAtItsVertices`.
