/** What every call needs: its checks, its turn on a thread, its deadline, and its share of the client's limits. */
package dev.meander.client.internal.call;
