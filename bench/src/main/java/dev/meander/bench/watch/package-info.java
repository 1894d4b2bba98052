/** {@code meander bench watch}: many watches or fences on a gateway, with every event checked. */
package dev.meander.bench.watch;
