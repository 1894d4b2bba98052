/** Orders writes, sends them to their homes, and sends them again. */
package dev.meander.client.internal.write;
