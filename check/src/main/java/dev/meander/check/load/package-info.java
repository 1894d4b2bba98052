/** Calls to the cluster, each of them recorded. */
package dev.meander.check.load;
