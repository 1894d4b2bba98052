/** The Java client. */
package dev.meander.client;
