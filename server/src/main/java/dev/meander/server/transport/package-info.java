/**
 * The batches between two servers, and what each learns from them of the other: whether it is alive, has room and means
 * to stay. It knows nothing of replicas.
 */
package dev.meander.server.transport;
