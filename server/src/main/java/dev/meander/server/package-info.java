/** One server: replicas, leases, homes, ground and control. */
package dev.meander.server;
